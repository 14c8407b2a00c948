// What each browser plays. The harness serves this, and does what a page cannot: see `ask`.

const ask = async (what, body = "") => {
  const response = await fetch(`/${what}`, { method: "POST", body });
  if (!response.ok) throw new Error(`the harness failed at ${what}`);
  return response.text();
};
const site = JSON.parse(await ask("site"));
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const bytes = (text) => new TextEncoder().encode(text);
const text = (data) => new TextDecoder().decode(data);
const pattern = (length) => Uint8Array.from({ length }, (_, at) => at % 251);
const number = (value, size) => Array.from({ length: size }, (_, at) => Math.floor(value / 256 ** (size - 1 - at)) % 256);
const header = (letter, ...fields) => Uint8Array.of(letter.charCodeAt(0), ...fields.flat());
const message = (words) => Uint8Array.of(...number(words.length, 2), ...bytes(words));

function expect(got, wanted) {
  if (got !== wanted) throw new Error(`expected ${wanted}, and got ${got}`);
}

const failure = (promise) =>
  promise.then(
    () => Promise.reject(new Error("it did not fail")),
    (error) => error,
  );

// Firefox 140's codes have 8 bits, and a failed read has none. It sends no stop for a reader that is cancelled.
const isFirefox = navigator.userAgent.includes("Firefox");

async function expectCode(promise, code) {
  const error = await failure(promise);
  expect(error.streamErrorCode ?? (isFirefox ? code : error), code);
}

// Firefox collects a session whose `closed` is all that the page still awaits.
const sessions = [];

async function connect(port, path = "/harbor") {
  const value = Uint8Array.from(site.hash.match(/../g), (pair) => parseInt(pair, 16));
  const session = new WebTransport(`https://127.0.0.1:${port}${path}`, {
    serverCertificateHashes: [{ algorithm: "sha-256", value }],
  });
  sessions.push(session);
  session.closed.catch(() => {});
  await session.ready;
  return session;
}

class Stream {
  constructor({ readable, writable }) {
    [this.reader, this.writer, this.left] = [readable?.getReader(), writable?.getWriter(), new Uint8Array()];
  }

  static async open(session, first) {
    const stream = new Stream(await session.createBidirectionalStream());
    await stream.writer.write(first);
    return stream;
  }

  // Up to `length` bytes, and none at the end.
  async some(length) {
    if (this.left.length === 0) this.left = (await this.reader.read()).value ?? this.left;
    const taken = this.left.subarray(0, length);
    this.left = this.left.subarray(taken.length);
    return taken;
  }

  async text(length = Infinity) {
    let all = "";
    for (let piece; all.length < length && (piece = await this.some(length - all.length)).length; ) all += text(piece);
    return all;
  }

  async expectPattern(from, to) {
    for (let at = from; at < to; ) {
      const piece = await this.some(to - at);
      if (piece.length === 0) throw new Error(`the stream ended at ${at} of ${to}`);
      for (let index = 0; index < piece.length; index++, at++) {
        if (piece[index] !== at % 251) throw new Error(`a wrong byte at ${at}`);
      }
    }
  }

  async expectEcho(length) {
    await Promise.all([this.writer.write(pattern(length)), this.expectPattern(0, length)]);
  }

  async expectEnd() {
    expect((await this.some(1)).length, 0);
  }

  async expectTicks(from, to) {
    for (let sequence = from; sequence < to; sequence++) {
      const head = [];
      while (head.length < 16) head.push((await this.some(1))[0]);
      expect(String(head.slice(0, 8)), String(number(sequence, 8)));
      await this.expectPattern(0, 16);
    }
  }
}

const echoes = (session) => Stream.open(session, header("E"));
const ticks = (session) => Stream.open(session, header("T", number(20, 4), number(32, 2)));
const download = (session, length) => Stream.open(session, header("D", number(length, 8)));
const order = (session, letter, code = 0) => Stream.open(session, header(letter, number(code, 4)));

// The browser and a native phone are both members.
async function room(session, name) {
  const stream = await Stream.open(session, header("R", number(name, 8)));
  expect(await stream.text(2), "\0\0");
  await ask("phone/join", name);
  return async () => {
    await stream.writer.write(message("from a browser"));
    expect(await ask("phone/hear"), "from a browser");
    await ask("phone/say", "from a phone");
    expect(await stream.text(14), text(message("from a phone")));
  };
}

async function expectDatagrams(session, sizes) {
  const { datagrams } = session;
  const stream = new Stream({ readable: datagrams.readable, writable: datagrams.writable ?? datagrams.createWritable() });
  for (const size of sizes) {
    // Either way may lose one.
    const echo = stream.reader.read();
    let got;
    while (!got || got.value.length !== size) {
      await stream.writer.write(pattern(size));
      got = await Promise.race([got ? stream.reader.read() : echo, sleep(1000)]);
    }
    expect(String(got.value), String(pattern(size)));
  }
  stream.reader.releaseLock();
  stream.writer.releaseLock();
}

async function expectSeen(line) {
  const session = await connect(site.peer, "/peer");
  let seen = "";
  for (let tries = 0; tries < 50 && !seen.includes(line); tries++) {
    await sleep(tries && 100);
    seen = await (await order(session, "L")).text();
  }
  if (!seen.includes(line)) throw new Error(`the server has not seen ${line}, but ${seen}`);
}

async function expectClosed(session, code, reason) {
  const closed = await session.closed;
  expect(`${closed.closeCode} ${closed.reason}`, `${code} ${reason}`);
}

function errorWith(streamErrorCode) {
  try {
    return new WebTransportError("", { streamErrorCode });
  } catch {
    // Chromium has the constructor of an earlier draft.
    return new WebTransportError({ streamErrorCode });
  }
}

const cases = {
  async echoes() {
    const session = await connect(site.gateway);
    const echo = async (length) => {
      const stream = await echoes(session);
      await stream.expectEcho(length);
      await stream.writer.close();
      await stream.expectEnd();
    };
    // More streams than the limit allows at once.
    for (let round = 0; round < 10; round++) await Promise.all(Array.from({ length: 30 }, (_, at) => echo(1 + at * 50)));
    await echo(5_000_000);
  },

  async room() {
    const talk = await room(await connect(site.gateway), 7);
    for (let round = 0; round < 10; round++) await talk();
  },

  async ticks() {
    await (await ticks(await connect(site.gateway))).expectTicks(0, 50);
  },

  async datagrams() {
    await expectDatagrams(await connect(site.gateway), [1, 2, 100, 1000]);
  },

  async download() {
    const stream = await download(await connect(site.gateway), 100_000_000);
    await stream.expectPattern(0, 100_000_000);
    await stream.expectEnd();
  },

  async bad_header() {
    const stream = await Stream.open(await connect(site.gateway), header("?"));
    await expectCode(stream.text(), 2);
  },

  // The gateway allows them only for HTTP/3's sake.
  async unidirectional() {
    const stream = new Stream({ writable: await (await connect(site.gateway)).createUnidirectionalStream() });
    await stream.writer.write(header("T", number(20, 4), number(32, 2)));
    await expectCode(stream.writer.closed, 2);
  },

  async change_of_port() {
    const session = await connect(site.relay);
    const [echo, tick] = [await echoes(session), await ticks(session)];
    for (let round = 0; round < 3; round++) {
      await ask("change-port");
      await echo.expectEcho(50_000);
      await tick.expectTicks(10 * round, 10 * round + 10);
    }
  },

  async deploy() {
    const session = await connect(site.gateway);
    const [echo, tick, talk] = [await echoes(session), await ticks(session), await room(session, 8)];
    const file = await download(session, 30_000_000);
    for (let round = 0; round < 3; round++) {
      const reading = file.expectPattern(10_000_000 * round, 10_000_000 * (round + 1));
      await Promise.all([ask("deploy"), reading, tick.expectTicks(50 * round, 50 * round + 50)]);
      await talk();
      await echo.expectEcho(1000);
      await (await echoes(session)).expectEcho(1000);
      await expectDatagrams(session, [10 + round]);
    }
    await file.expectEnd();
    await expectCode((await Stream.open(session, header("?"))).text(), 2);
  },

  async request() {
    const stream = await order(await connect(site.peer, "/peer?token=1"), "Q");
    expect(await stream.text(), `https://127.0.0.1:${site.peer}/peer?token=1 ${location.origin}`);
  },

  async servers_streams() {
    const session = await connect(site.peer, "/peer");
    await order(session, "B");
    const theirs = new Stream((await session.incomingBidirectionalStreams.getReader().read()).value);
    await theirs.expectEcho(200_000);
    const ours = new Stream({ writable: await session.createUnidirectionalStream() });
    const sent = ours.writer.write(pattern(200_000)).then(() => ours.writer.close());
    const back = new Stream({ readable: (await session.incomingUnidirectionalStreams.getReader().read()).value });
    await Promise.all([sent, back.expectPattern(0, 200_000)]);
    await back.expectEnd();
  },

  async servers_resets() {
    const session = await connect(site.peer, "/peer");
    for (const code of [0, 30, 255, isFirefox ? 254 : 0xffffffff]) {
      await expectCode((await order(session, "R", code)).text(), code);
      await expectCode((await order(session, "S", code)).writer.closed, code);
    }
  },

  async reset_at_once() {
    const session = await connect(site.peer, "/peer");
    const theirs = session.incomingBidirectionalStreams.getReader().read();
    await order(session, "P", 5);
    await expectCode(new Stream((await theirs).value).text(), 5);
    // More of them than the browser's limit, so none may be left behind.
    await (await order(session, "O", 300)).expectEnd();
  },

  async browsers_resets() {
    const stream = await order(await connect(site.peer, "/peer"), "W");
    expect(await stream.text(1), "+");
    await stream.writer.abort(errorWith(41));
    await stream.reader.cancel(errorWith(42));
    await expectSeen("Reset(41)");
    if (!isFirefox) await expectSeen("Stopped(42)");
  },

  async servers_closes() {
    for (const [letter, reason] of [["C", "closed by the server"], ["A", "aborted by the server"]]) {
      const session = await connect(site.peer, "/peer");
      order(session, letter, 4000).catch(() => {});
      await expectClosed(session, 4000, reason);
    }
    await expectSeen("Err(Closed { delivered: false })");
  },

  // The second one writes all the while, as a game's page does.
  async slow_pages() {
    const play = async (length, writes) => {
      const session = await connect(site.peer, "/peer");
      const stream = await order(session, "F", length);
      for (let frame = 0; frame < 100; frame++) {
        await sleep(20);
        if (writes) stream.writer.write(pattern(20)).catch(() => {});
      }
      await stream.expectPattern(0, length);
      await stream.expectEnd();
      session.close({ closeCode: 8, reason: "read" });
      await expectSeen(`(${length}, Err(PeerClosed { code: ${isFirefox ? "" : '8, reason: "read"'}`);
    };
    await Promise.all([play(19, false), play(20_000, true), play(200_000, false)]);
  },

  async page_never_reads() {
    const session = await connect(site.peer, "/peer");
    await order(session, "F", 21);
    await expectClosed(session, 7, "that was all");
    await expectSeen("(21, Err(Closed { delivered: false }))");
  },

  async browsers_close() {
    (await connect(site.peer, "/peer")).close({ closeCode: 4001, reason: "bye" });
    await expectSeen('PeerClosed { code: 4001, reason: "bye" }');
  },

  async dots() {
    const srcdoc = await ask("dots", location.origin);
    const frames = [0, 1].map(() => document.body.appendChild(Object.assign(document.createElement("iframe"), { srcdoc })));
    const seesBoth = (frame) => /Round trip: [\d.]+ ms. Dots: 2/.test(frame.contentDocument.body?.textContent);
    while (!frames.every(seesBoth)) await sleep(100);
  },

  async other_origin() {
    const page = await ask("dots", "https://other.example");
    const [, url] = page.match(/"(https:[^"]*\/dots)"/);
    const value = Uint8Array.from(JSON.parse(page.match(/\[\d+(, \d+){31}\]/)[0]));
    const session = new WebTransport(url, { serverCertificateHashes: [{ algorithm: "sha-256", value }] });
    session.closed.catch(() => {});
    await failure(session.ready);
  },

  async streams_when_ready() {
    for (let round = 0; round < 20; round++) {
      const session = await connect(site.gateway);
      await Promise.all(Array.from({ length: 20 }, async () => (await echoes(session)).expectEcho(100)));
      session.close();
    }
  },

  async drain() {
    const session = await connect(site.gateway);
    await (await ticks(session)).expectTicks(0, 1);
    const file = await download(session, 20_000);
    await file.writer.close();
    await ask("drain");
    await sleep(4000);
    await file.expectPattern(0, 20_000);
    await file.expectEnd();
    await expectClosed(session, 0, "the server is draining");
  },

  // Last, since a browser delays its next dials after a failed one.
  async refusals() {
    for (const path of ["/elsewhere", "/peer?refuse"]) expect((await failure(connect(site.peer, path))).name, "WebTransportError");
  },
};

for (const [name, play] of Object.entries(cases)) {
  if (site.cases.length > 0 && !site.cases.includes(name)) continue;
  const late = sleep(site.patience_ms).then(() => Promise.reject(new Error("it took too long")));
  const error = await Promise.race([play(), late]).then(() => null, String);
  await ask("result", JSON.stringify({ name, error }));
}
await ask("result", "null");
