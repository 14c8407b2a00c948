// Runs in the page, and uses the package as an application would.

import { EndedError, MESSAGE_MAX, type Room, type RoomEvent, Session, text } from "moorline-rooms";

/** All that one application has said and heard. */
export interface Story {
  said: string[];
  /** The room's order, as `NAME: TEXT`, with its own messages where they were confirmed. */
  order: string[];
  /** The types of all other events, and any other fate. */
  others: string[];
  answers: number;
}

const players = new Map<string, { session: Session; story: Story; stop: () => void; done: Promise<unknown> }>();
export const sleep = (time: number) => new Promise((woken) => setTimeout(woken, time));
let pauses: Record<string, number> = {};
let certificate = new Uint8Array();

export function trust(hash: string): void {
  certificate = Uint8Array.from(hash.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

export function dial(urls: string[], token: string): Session {
  return new Session({
    urls,
    token,
    transport: { serverCertificateHashes: [{ algorithm: "sha-256", value: certificate }] },
  });
}

function expect(what: string, found: unknown, wanted: unknown): void {
  const [one, other] = [JSON.stringify(found), JSON.stringify(wanted)];
  if (one !== other) throw new Error(`${what}: ${one.slice(0, 300)} in place of ${other.slice(0, 300)}`);
}

export async function next<Type extends RoomEvent["type"]>(room: Room, type: Type) {
  for await (const event of room) {
    if (event.type === type) return event as Extract<RoomEvent, { type: Type }>;
    if (event.type === "gap") break;
  }
  throw new Error(`no ${type} came, and the room's end is ${JSON.stringify(room.end)}`);
}

/** Hears the room from its beginning. Every `period` it publishes, if there is one, and makes a request, if none is open. */
export async function enter(name: string, urls: string[], id: string, period?: number): Promise<void> {
  const session = dial(urls, name);
  const room = session.join(BigInt(id), { from: "oldest" });
  const story: Story = { said: [], order: [], others: [], answers: 0 };
  await next(room, "entered");
  const listen = async () => {
    let heardAt = performance.now();
    for await (const event of room) {
      if (event.type === "message") {
        pauses[name] = Math.max(pauses[name] ?? 0, Math.round(performance.now() - heardAt));
        heardAt = performance.now();
      }
      if (event.type === "message") story.order.push(`${event.from}: ${text(event.data)}`);
      else if (event.type !== "fate") story.others.push(event.type);
      else if (event.fate === "confirmed") story.order.push(`${name}: ${text(event.data)}`);
      else story.others.push(event.fate);
    }
  };
  const stopped = new AbortController();
  const speak = async () => {
    let request: Promise<void> | undefined;
    while (period && !stopped.signal.aborted) {
      const words = `é${story.said.length}`;
      room.publish(words);
      story.said.push(words);
      request ??= session.request(words).then((answer) => {
        expect("an answer", text(answer), words);
        story.answers += 1;
        request = undefined;
      });
      await sleep(period);
    }
  };
  const stop = () => {
    stopped.abort();
    room.hurry();
  };
  players.set(name, { session, story, stop, done: Promise.all([listen(), speak()]) });
}

export function stories(): Record<string, Story> {
  return Object.fromEntries(Array.from(players, ([name, { story }]) => [name, story]));
}

/** The longest that each has heard no message, in milliseconds, since the last call. */
export function takePauses(): Record<string, number> {
  const taken = pauses;
  pauses = {};
  return taken;
}

export function fallSilent(): void {
  for (const { stop } of players.values()) stop();
}

export async function close(): Promise<Record<string, Story>> {
  await Promise.all([...players.values()].flatMap(({ session, done }) => [session.close(), done]));
  const told = stories();
  players.clear();
  return told;
}

/** What needs no fault. */
export async function features(urls: string[]): Promise<void> {
  const [ada, bo] = [dial(urls, "Ada"), dial(urls.slice(1), "<b>Zoë</b>")];
  const first = ada.join(8);
  const longest = crypto.getRandomValues(new Uint8Array(MESSAGE_MAX));
  expect("fates", await Promise.all([first.deliver(""), first.deliver(longest)]), ["confirmed", "confirmed"]);
  expect("the longest answer", [...(await ada.request(longest))], [...longest]);

  const late = bo.join(8, { from: "oldest" });
  expect("the history", [...(await next(late, "message")).data], []);
  const position = late.position;
  expect("the longest message", [...(await next(late, "message")).data], [...longest]);
  expect("presence", (await next(first, "joined")).player, "<b>Zoë</b>");
  await first.deliver("brief", { lifetime: 600_000 });
  expect("a brief message", text((await next(late, "message")).data), "brief");
  late.leave();
  expect("presence", (await next(first, "left")).player, "<b>Zoë</b>");
  expect("from a position", (await next(bo.join(8, { from: position }), "message")).data.length, MESSAGE_MAX);

  // Many more streams than a connection may have open.
  for (let round = 0; round < 3; round++) {
    const words = Array.from({ length: 200 }, (_, number) => `${round} ${number}`);
    expect("answers", (await Promise.all(words.map((word) => ada.request(word)))).map(text), words);
  }

  // The two differ only in their last bit, which a double would lose.
  const [odd, even] = [ada.join(2n ** 64n - 1n), ada.join(2n ** 64n - 2n)];
  await Promise.all([even.deliver("even"), odd.deliver("odd")]);
  expect("the last room", text((await next(bo.join(odd.id, { from: "oldest" }), "message")).data), "odd");

  const raw = await (await ada.connection()).createBidirectionalStream();
  await raw.writable.getWriter().write(new TextEncoder().encode("E!"));
  expect("a raw echo", text((await raw.readable.getReader().read()).value as Uint8Array), "!");

  const device = dial(urls.slice(2), "Ada");
  await next(device.join(8), "entered");
  expect("the first device", (await next(first, "ended")).cause, "replaced");
  const refusal = await dial(urls, "")
    .request("x")
    .catch((error: unknown) => error instanceof EndedError && error.end.cause);
  expect("a login with no name", refusal, "login-denied");
  await Promise.all([ada.close(), bo.close(), device.close()]);
}

/** A malformed frame ahead of each login has the gateway close with a code before it answers, as a ban would. */
export async function closedInLogin(urls: string[]): Promise<void> {
  const Plain = WebTransport;
  globalThis.WebTransport = class extends Plain {
    constructor(url: string | URL, options?: WebTransportOptions) {
      super(url, options);
      const garble = async () => {
        await this.ready;
        const { writable } = await this.createBidirectionalStream();
        await writable.getWriter().write(Uint8Array.of(0xf7, 0x72, 0x6f, 0x6d, 15));
        await this.closed;
        // By then the session has heard of the close.
        await sleep(0);
        session.abort();
      };
      garble().catch(() => undefined);
    }
  };
  const session = dial(urls, "Eve");
  const { cause } = await session.ended;
  globalThis.WebTransport = Plain;
  expect("the end of a session that is closed with a code", cause, "disconnected");
}
