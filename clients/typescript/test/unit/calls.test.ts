import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { test } from "node:test";
import { EndedError, FullError, MESSAGE_MAX, TooLongError } from "../../dist/index.js";
import { events, message, settle, welcome, World } from "./world.js";

const OWN = { kind: "own" } as const;
const LEFT = { kind: "end", cause: "left", reason: "" } as const;

test("close waits for every fate and the room's end", async () => {
  const { session, room, link, stream } = await World.entered();
  room.publish("a");
  const closed = session.close();
  await settle();
  assert.deepEqual([stream.take(), link.isClosed], [["publish a", "leave"], false]);
  assert.throws(() => room.publish("b"), EndedError);
  stream.send(OWN, LEFT);
  await closed;
  const types = [];
  for await (const event of room) types.push(event.type);
  assert.deepEqual([types, link.isClosed], [["fate", "ended"], true]);
});

test("close fails in its time, and counts what is unknown and unsent", async () => {
  const { world, session, room, link } = await World.entered();
  room.publish("sent");
  await settle();
  link.fail();
  room.publish("unsent");
  const closed = assert.rejects(session.close(), { name: "UndeliveredError", unknown: 1, unsent: 1 });
  await world.pass(10_000);
  await closed;
  assert.deepEqual(events(room), ["away", "fate 0 unknown", "fate 1 expired", "ended closed"]);
});

test("close fails for an unknown fate in a room that ended long before", async () => {
  const { world, session, room, link, stream } = await World.entered();
  const fate = room.deliver("a");
  await settle();
  stream.events.onEnd(0);
  await settle();
  link.last("join").send(welcome(0n, 0n, 6n), LEFT);
  assert.equal(await fate, "unknown");
  await world.pass(60_000);
  await assert.rejects(session.close(), { unknown: 1, unsent: 0 });
});

test("a full outbox refuses, asks, and lets waiting calls in by their order", async () => {
  const { room, stream } = await World.entered({ outboxMax: 200 });
  room.publish("a");
  const long = "x".repeat(100);
  assert.throws(() => room.publish(long), FullError);
  const given = new AbortController();
  const aborted = room.publishOrWait(long, given);
  const tickets = Promise.all([room.publishOrWait(long), room.publishOrWait("short")]);
  assert.throws(() => room.publish("overtakes"), FullError);
  given.abort();
  await assert.rejects(aborted, { name: "AbortError" });
  for (const sent of ["a", long, "short"]) {
    await settle();
    assert.deepEqual(
      stream.take().filter((frame) => frame !== "ask"),
      [`publish ${sent}`],
    );
    assert(sent === "short" || stream.frames.at(-1)?.kind === "ask");
    stream.send(OWN);
  }
  assert.deepEqual(await tickets, [1, 2]);
});

test("only so many calls wait, and the room's end rejects them", async () => {
  const { session, room } = await World.entered({ outboxMax: 0 });
  const calls = Array.from({ length: 258 }, () =>
    room.publishOrWait("a").then(String, (error: unknown) => (error as Error).name),
  );
  session.abort();
  assert.deepEqual(await Promise.all(calls), ["0", ...Array<string>(256).fill("EndedError"), "FullError"]);
});

test("a full inbox stops the reading, blames no gateway, and loses nothing", async () => {
  const { world, room, link, stream } = await World.entered({ inboxMax: 100 });
  stream.send(message("1"), message("2"), message("3"));
  assert.throws(() => room.publish("a"), /events have not been read/);
  await world.pass(60_000);
  assert.deepEqual([stream.isPaused, link.isClosed, events(room)], [true, false, ["message Bo 1", "message Bo 2"]]);
  await settle();
  assert.deepEqual([stream.isPaused, events(room), room.position], [false, ["message Bo 3"], { epoch: 5n, index: 3n }]);
});

test("a close gets past events that nobody reads, and says so", async () => {
  const { world, session, room, stream } = await World.entered({ inboxMax: 0 });
  room.publish("a");
  const closed = session.close();
  await settle();
  stream.send(message("1"), message("2"), OWN, LEFT);
  await world.pass(3000);
  await closed;
  assert.deepEqual(events(room), ["message Bo 1", "gap unread ", "fate 0 confirmed", "ended left"]);
});

test("an aborted wait loses no event, and the loop can be left and begun again", async () => {
  const { room, stream } = await World.entered();
  const given = new AbortController();
  const next = room.next(given);
  stream.send(message("1"), message("2"));
  given.abort();
  await assert.rejects(next, { name: "AbortError" });
  for await (const event of room) if (event.type === "message") break;
  assert.deepEqual(events(room), ["message Bo 2"]);
});

test("requests are bounded, 32 are on their way, and an abort ends the repeats", async () => {
  const { session, link } = await World.entered({}, { requestsMax: 40 });
  const given = new AbortController();
  setMaxListeners(40, given.signal);
  const calls = Promise.allSettled(Array.from({ length: 40 }, () => session.request("x", given)));
  await assert.rejects(session.request("x"), FullError);
  await settle();
  assert.equal(link.all("request").length, 32);
  link.last("request").send({ kind: "end", cause: "denied", reason: "" });
  await settle();
  given.abort();
  const names = (await calls).map((call) => (call.status === "rejected" ? (call.reason as Error).name : ""));
  await settle();
  assert.deepEqual([names[30], names[31], link.all("request").length], ["AbortError", "EndedError", 33]);
  assert(link.all("request").every((stream) => stream.isGone));
});

test("a room is joined once, and a new join waits for the old one's end", async () => {
  const { session, room, link, stream } = await World.entered({}, { roomsMax: 1 });
  assert.deepEqual(events(session.join(7)), ["ended already-joined"]);
  room.leave();
  session.join(7);
  assert.deepEqual(events(session.join(8)), ["ended full"]);
  await settle();
  assert.equal(link.all("join").length, 1);
  stream.send(LEFT);
  await settle();
  assert.equal(link.last("join").first, "join room=7 attempt=8589934592 first=1 from=now");
});

test("a message is copied at the call", async () => {
  const { room, stream } = await World.entered();
  const buffer = Buffer.from("_ab_");
  room.publish(buffer.subarray(1, 3));
  buffer.fill("x");
  await settle();
  assert.deepEqual(stream.take(), ["publish ab"]);
});

test("bad arguments are refused at the call", async () => {
  const { session, room } = await World.entered();
  for (const id of [2 ** 53, 1.5, NaN, "7" as never]) assert.throws(() => session.join(id), TypeError);
  for (const id of [-1, 1n << 64n]) assert.throws(() => session.join(id), RangeError);
  assert.throws(() => session.join(8, { from: { epoch: 0n, index: 0n } }), RangeError);
  assert.throws(() => session.join(8, { inboxMax: NaN }), RangeError);
  for (const lifetime of [0, NaN, 2 ** 32]) assert.throws(() => room.publish("a", { lifetime }), RangeError);
  assert.throws(() => room.publish({} as never), TypeError);
  assert.throws(() => room.publish("é".repeat(MESSAGE_MAX / 2 + 1)), TooLongError);
  await assert.rejects(session.request(new Uint8Array(MESSAGE_MAX + 1)), TooLongError);
  for (const urls of [[], "wss://a/", "https://a/#b", "a"]) assert.throws(() => new World({ urls }), TypeError);
  assert.deepEqual(events(room), []);
});

test("a join at the limit waits for a room that is being left", async () => {
  const { session, room, link, stream } = await World.entered({}, { roomsMax: 1 });
  room.leave();
  const next = session.join(8);
  await settle();
  assert.deepEqual([next.end, link.all("join").length], [undefined, 1]);
  stream.send({ kind: "end", cause: "left", reason: "" });
  await settle();
  assert.match(link.last("join").first, /room=8/);
});
