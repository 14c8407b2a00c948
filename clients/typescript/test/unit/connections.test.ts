import assert from "node:assert/strict";
import { test } from "node:test";
import { EndedError, text } from "../../dist/index.js";
import { bytes } from "./gateway-wire.js";
import { events, message, settle, welcome, World } from "./world.js";

test("after a lost connection it logs in at the next gateway with a new token, resumes, and repeats its request", async () => {
  let tokens = 0;
  const { world, session, room, link, stream } = await World.entered({}, { token: () => `token ${++tokens}` });
  room.publish("a");
  room.publish("b");
  const answer = session.request("state");
  stream.send(message("hi"));
  await settle();
  link.fail();
  await world.pass(250);
  const next = await world.link.accept();
  assert.equal(next.url, "https://b/");
  assert.equal(next.last("hello").first, `hello instance=${session.instance} token=token 2`);
  assert.equal(next.last("join").first, "join room=7 attempt=4294967297 first=0 from=5:1");
  assert.equal(next.last("request").first, link.last("request").first);
  next.last("join").send(welcome(1n, 1n), { kind: "own" });
  next.last("request").send({ kind: "answer", data: bytes("calm") });
  assert.equal(text(await answer), "calm");
  assert.deepEqual(next.last("join").take(), ["publish b", "ask"]);
  assert.deepEqual(events(room), ["message Bo hi", "away", "back", "fate 0 confirmed"]);
});

test("a match's gateway that goes silent is probed, and left only once another has answered", async () => {
  const { world, room, link, stream } = await World.entered();
  for (let count = 0; count < 30; count++) {
    await world.pass(50);
    stream.send({ kind: "nothing" });
  }
  link.answersProbes = false;
  await world.pass(649);
  assert.deepEqual([events(room), world.links.length], [[], 1]);
  await world.pass(251);
  assert.deepEqual([events(room), world.links.length, link.isClosed], [["away"], 2, false]);
  room.publish("waits");
  await world.link.accept();
  assert.deepEqual([link.isClosed, stream.take()], [true, []]);
});

test("a silent gateway that is heard again is kept, and the spare connection is closed", async () => {
  const { world, room, link, stream } = await World.entered();
  link.answersProbes = false;
  await world.pass(5000);
  room.publish("waits");
  stream.send(message("late"));
  await settle();
  world.link.events.onReady();
  await settle();
  assert.deepEqual(events(room), ["away", "message Bo late", "back"]);
  assert.deepEqual([link.isClosed, world.link.isClosed, stream.take()], [false, true, ["publish waits"]]);
});

test("a silence longer than a brief message's lifetime gets a new stream", async () => {
  const { world, room, link, stream } = await World.entered();
  room.publish("here", { lifetime: 3000 });
  link.answersProbes = false;
  await world.pass(3000);
  assert.deepEqual([stream.isGone, link.all("join").length], [true, 2]);
});

test("an idle session probes every 5 s, and at once when the page wakes", async () => {
  const { world, link } = await World.entered();
  await world.pass(60_000);
  assert.deepEqual([link.all("otherVersion").length, world.links.length], [12, 1]);
  world.hint?.();
  await settle();
  assert.equal(link.all("otherVersion").length, 13);
});

test("a page that is hidden asks for its fates, since it may be suspended next", async () => {
  const { world, room, stream } = await World.entered();
  room.publish("a");
  world.hint?.();
  await settle();
  assert.deepEqual(stream.take(), ["publish a", "ask"]);
});

test("a busy session probes too, and leaves a gateway that drains", async () => {
  const { world, link, stream } = await World.entered();
  link.answersProbes = false;
  for (let count = 0; count < 100; count++) {
    await world.pass(50);
    stream.send({ kind: "nothing" });
  }
  assert.equal(link.all("otherVersion").length, 1);
  link.last("otherVersion").send({ kind: "end", cause: "left", reason: "" });
  await world.pass(250);
  assert.deepEqual([link.isClosed, world.link.url], [true, "https://b/"]);
});

test("a page learns its messages' fates before it leaves a gateway that drains, but waits only a second", async () => {
  for (const answers of [true, false]) {
    const { world, room, link, stream } = await World.entered();
    link.answersProbes = false;
    room.publish("a");
    await world.pass(500);
    link.last("otherVersion").send({ kind: "end", cause: "left", reason: "" });
    await settle();
    room.publish("b");
    await world.pass(100);
    assert.deepEqual([stream.take(), link.isClosed], [["publish a", "ask"], false]);
    if (answers) stream.send({ kind: "own" });
    await world.pass(answers ? 0 : 900);
    assert.deepEqual([stream.take(), link.isClosed], [[], true]);
  }
});

test("a suspend is no silence", async () => {
  const { world, room, link } = await World.entered();
  link.answersProbes = false;
  await world.pass(3001);
  world.time += 60_000;
  await world.pass(1);
  link.last("otherVersion").send({ kind: "end", cause: "version", reason: "" });
  await settle();
  assert.deepEqual([events(room), world.links.length], [[], 1]);
});

test("a hidden tab, whose timers are all late, still sends at once and still leaves a dead gateway", async () => {
  const { world, room, link, stream } = await World.entered();
  world.timerStep = 60_000;
  room.publish("a");
  await settle();
  assert.deepEqual(stream.take(), ["publish a"]);
  link.answersProbes = false;
  await world.pass(4 * 60_000);
  assert(world.links.length > 1);
});

test("a gateway that answers probes and nothing else is left, with more patience each time", async () => {
  const { world, room, link } = await World.entered();
  room.publish("a");
  room.hurry();
  await world.pass(4999);
  assert(!link.isClosed);
  await world.pass(251);
  const next = await world.link.accept();
  assert(link.isClosed);
  await world.pass(9999);
  assert(!next.isClosed);
  await world.pass(1);
  assert(next.isClosed);
});

test("a gateway is kept while another room hears from it", async () => {
  const { world, session, link, stream } = await World.entered();
  session.join(8);
  for (let second = 0; second < 20; second++) {
    await world.pass(1000);
    stream.send({ kind: "nothing" });
  }
  assert(!link.isClosed);
  await world.pass(5000);
  assert(link.isClosed);
});

test("a join that is told to ask later has had an answer, unlike one that is only reset", async () => {
  for (const code of [4, 0]) {
    const { world, session, link } = await World.entered();
    session.join(8);
    for (let tick = 0; tick < 200 && !link.isClosed; tick++) {
      await world.pass(100);
      if (!link.last("join").isGone) link.last("join").events.onEnd(code);
    }
    assert.equal(link.isClosed, code === 0);
  }
});

test("a page whose application has every stream keeps its gateway", async () => {
  const { world, session, room, link } = await World.entered();
  link.answersProbes = false;
  const opened = link.streams.length;
  session.join(8);
  for (let tick = 0; tick < 200; tick++) {
    await world.pass(100);
    for (const stream of link.streams.slice(opened)) if (!stream.isGone) stream.events.onEnd(4);
  }
  assert.deepEqual([events(room), world.links.length], [[], 1]);
});

test("a login keeps its place in a queue that moves", async () => {
  const world = new World();
  await settle();
  const { link } = world;
  link.answersProbes = false;
  link.events.onReady();
  for (let tick = 0; tick < 600; tick++) {
    await world.pass(100);
    link.all("otherVersion").at(-1)?.send({ kind: "end", cause: "full", reason: "" });
  }
  assert.deepEqual([link.isClosed, world.links.length], [false, 1]);
  link.answersProbes = true;
  await world.pass(5000);
  assert(link.isClosed);
});

test("a long outage takes few dials, never ends the session, and a network's return brings one at once", async () => {
  const { world, room, link } = await World.entered();
  link.fail();
  for (let tick = 0; tick < 6000; tick++) {
    await world.pass(100);
    if (!world.link.isClosed) world.link.fail();
    if (tick === 450) assert(world.links.length <= 1 + 11, `${world.links.length}`);
  }
  assert.deepEqual(
    world.links.slice(1, 5).map(({ url }) => url),
    ["https://b/", "https://c/", "https://a/", "https://b/"],
  );
  assert(world.time - world.link.dialledAt <= 8000);
  assert.equal(world.session.lastFailure?.reason, "lost");
  world.hint?.();
  await settle();
  (await world.link.accept()).last("join").send(welcome());
  assert.deepEqual([events(room), world.session.lastFailure], [["away", "back"], undefined]);
});

test("a gateway that takes each connection and drops it is not dialled in a loop", async () => {
  const world = new World({ urls: "https://a/" });
  for (let tick = 0; tick < 600; tick++) {
    await world.pass(100);
    if (!world.link.isClosed) (await world.link.accept()).fail(0);
  }
  assert(world.links.length <= 13, `${world.links.length}`);
});

test("a reset room joins again at once, and then more and more slowly", async () => {
  const { world, link, stream } = await World.entered();
  stream.events.onEnd(0);
  await settle();
  assert.equal(link.all("join").length, 2);
  for (let tick = 0; tick < 400; tick++) {
    if (!link.last("join").isGone) link.last("join").events.onEnd(0);
    await world.pass(10);
  }
  assert(link.all("join").length <= 14);
});

test("a token that fails is asked for again", async () => {
  let calls = 0;
  const world = new World({ token: () => (++calls === 1 ? Promise.reject(new Error("offline")) : "Ada") });
  await settle();
  world.link.events.onReady();
  await world.pass(250);
  assert.match(world.session.lastFailure?.reason ?? "", /no token.*offline/);
  assert.match((await world.link.accept()).last("hello").first, /token=Ada$/);
});

test("a denied login ends everything, and the server's reason stays text", async () => {
  const world = new World();
  const room = world.session.join(7);
  const answer = world.session.request("x");
  await settle();
  world.link.events.onReady();
  await settle();
  const reason = "no\n\u001b[2J\u009b\u202e";
  world.link.last("hello").send({ kind: "end", cause: "denied", reason });
  const end = { cause: "login-denied", reason };
  await assert.rejects(answer, { name: "EndedError", end, message: /^[ -~]+$/ });
  await assert.rejects(world.session.connection(), EndedError);
  assert.deepEqual([await world.session.ended, events(room)], [end, ["ended login-denied"]]);
  assert.deepEqual([world.link.isClosed, world.timers.size, world.hint], [true, 0, undefined]);
});

test("a close with a code other than 0 is final", async () => {
  const { world, session, link } = await World.entered();
  link.fail(7);
  await world.pass(60_000);
  assert.deepEqual([(await session.ended).cause, world.links.length], ["disconnected", 1]);
});

test("a drain's close is not, whatever its code", async () => {
  const { world, link } = await World.entered();
  link.events.onClosed("the server is draining", 9);
  await world.pass(250);
  assert.equal(world.link.url, "https://b/");
});

test("a silence gets a new stream when any brief message on it expires, not only the last", async () => {
  const { world, room, link, stream } = await World.entered();
  link.answersProbes = false;
  room.publish("position", { lifetime: 200 });
  room.publish("emote", { lifetime: 30_000 });
  await world.pass(1500);
  assert(stream.isGone);
});

/** A browser that takes any write at once, and sends `rate` bytes a second. Returns each message's age as it arrives. */
async function uplink({ world, stream }: Awaited<ReturnType<typeof World.entered>>, rate: number, each: () => void) {
  const ages = [];
  for (let [tick, at, credit, undecided] = [0, 1, 0, 0]; tick < 1000; tick++) {
    each();
    await world.pass(30);
    credit = at < stream.frames.length ? credit + rate * 0.03 : 0;
    for (let frame; (frame = stream.frames[at]); at++) {
      if (frame.kind === "brief" || frame.kind === "publish") {
        if (credit < frame.data.length) break;
        [credit, undecided] = [credit - frame.data.length, undecided + 1];
        ages.push(world.time - parseInt(text(frame.data)));
      }
      for (; frame.kind === "ask" && undecided > 0; undecided--) stream.send({ kind: "own" });
    }
  }
  return ages;
}

test("brief messages expire in the page when the uplink is too slow for them, and only then", async () => {
  for (const rate of [16_000, 200_000]) {
    const scene = await World.entered();
    const publish = () => scene.room.publish(String(scene.world.time).padEnd(1000), { lifetime: 200 });
    // So that even the first ASK waits behind a queue.
    if (rate === 16_000) scene.room.publish(String(scene.world.time).padEnd(16_000));
    const ages = await uplink(scene, rate, () => void (publish(), events(scene.room)));
    assert(Math.max(...ages) < 2000, `one was ${Math.max(...ages)} ms old`);
    assert(ages.length >= (rate === 16_000 ? 400 : 1000), `${ages.length} arrived`);
  }
});

test("long messages on a slow uplink are not taken for a gateway that does not answer", async () => {
  const scene = await World.entered();
  for (let count = 0; count < 2; count++) scene.room.publish("0".padEnd(60_000));
  scene.room.hurry();
  assert.equal((await uplink(scene, 9000, () => undefined)).length, 2);
  assert(!scene.link.isClosed);
});
