// Runs in the page, and does what crates/moorline-rooms/examples/timing.rs does.

import type { Room } from "moorline-rooms";
import { dial, sleep } from "./players.js";

const SPEAKERS = 8;

async function times(what: string, count: number, pause: number, work: () => Promise<unknown>): Promise<string> {
  const taken = new Float64Array(count);
  for (let at = 0; at < count; at++) {
    const began = performance.now();
    await work();
    taken[at] = performance.now() - began;
    if (pause) await sleep(pause);
  }
  const quantile = (share: number) => (taken.sort()[Math.floor(count * share)] ?? NaN).toFixed(2);
  return `${what}: p50 ${quantile(0.5)} ms, p99 ${quantile(0.99)} ms`;
}

async function hear(room: Room, type: string, count: number): Promise<void> {
  for await (const event of room) if (event.type === type && --count === 0) return;
  throw new Error("the room has ended");
}

export async function speed(url: string, length: number, count: number, pause: number, burst: number) {
  const [data, [id = 0n]] = [new Uint8Array(length), crypto.getRandomValues(new BigUint64Array(1))];
  const enter = async (player: number) => {
    const session = dial([url], String(player));
    const room = session.join(id);
    await hear(room, "entered", 1);
    return { session, room };
  };
  const first = await enter(SPEAKERS);
  const lines = [
    await times(`${length} B confirmed`, count, pause, () =>
      Promise.all([first.room.deliver(data), hear(first.room, "fate", 1)]),
    ),
    await times(`${length} B answered`, 500, 0, () => first.session.request(data)),
  ];
  const speakers = [];
  for (let player = 0; player < SPEAKERS; player++) speakers.push(await enter(player));
  const began = performance.now();
  for (const { room } of speakers) for (let sent = 0; sent < burst; sent++) room.publish(data);
  const heard = speakers.map(({ room }) => hear(room, "message", burst * (SPEAKERS - 1)));
  await Promise.all([...heard, hear(first.room, "message", burst * SPEAKERS)]);
  lines.push(`${length} B burst: ${(performance.now() - began).toFixed(1)} ms`);
  await Promise.all([first, ...speakers].map(({ session }) => session.close()));
  return lines;
}
