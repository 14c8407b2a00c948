// A host with virtual time, whose gateways the test plays frame by frame.

import assert from "node:assert/strict";
import { setImmediate as settle } from "node:timers/promises";
import { type JoinOptions, type Room, Session, type SessionOptions } from "../../dist/index.js";
import type { Host, Link, LinkEvents, Stream, StreamEvents } from "../../dist/rules/host.js";
import { type Down, MARK, type Up } from "../../dist/rules/wire.js";
import { bytes, describeEvents, describeUp, phoneFrames, writeDown } from "./gateway-wire.js";

export { settle };
export const events = (room: Room) => describeEvents(() => room.tryNext());
export const message = (words: string): Down => ({ kind: "message", from: "Bo", data: bytes(words) });
export const welcome = (index = 0n, count = 0n, epoch = 5n): Down => {
  return { kind: "welcome", position: { epoch, index }, seat: 1n, count, lastRefused: 0n, players: [] };
};

export class FakeStream implements Stream {
  sending: Stream["sending"] = "ready";
  readonly frames: Up[] = [];
  isPaused = false;
  isGone = false;
  readonly #input = phoneFrames();
  #taken = 1;

  constructor(
    private readonly link: FakeLink,
    readonly events: StreamEvents,
  ) {}

  write(written: Uint8Array): void {
    this.#input.push(this.frames.length > 0 ? written : written.subarray(MARK.length));
    for (let frame; (frame = this.#input.next());) this.frames.push(frame);
    if (this.frames[0]?.kind === "otherVersion" && this.link.answersProbes) {
      queueMicrotask(() => this.send({ kind: "end", cause: "version", reason: "" }));
    }
  }

  resume(): void {
    this.isPaused = false;
  }

  release(): void {
    this.isGone = true;
  }

  abandon(): void {
    this.isGone = true;
  }

  get first(): string {
    return this.frames.slice(0, 1).map(describeUp).join();
  }

  /** What has followed the first frame since this was last asked. */
  take(): string[] {
    return this.frames.slice(this.#taken, (this.#taken = this.frames.length)).map(describeUp);
  }

  send(...frames: Down[]): void {
    assert(!this.isPaused);
    if (this.isGone || this.link.isClosed) return;
    this.isPaused = !this.events.onData(Uint8Array.from(Buffer.concat(frames.map(writeDown))));
  }
}

export class FakeLink implements Link {
  readonly streams: FakeStream[] = [];
  answersProbes = true;
  isClosed = false;

  constructor(
    readonly url: string,
    readonly dialledAt: number,
    readonly events: LinkEvents,
  ) {}

  open(streamEvents: StreamEvents): Stream {
    const stream = new FakeStream(this, streamEvents);
    this.streams.push(stream);
    return stream;
  }

  close(): void {
    this.isClosed = true;
  }

  all(kind: Up["kind"]): FakeStream[] {
    return this.streams.filter((stream) => stream.frames[0]?.kind === kind);
  }

  last(kind: Up["kind"]): FakeStream {
    return this.all(kind).at(-1) ?? assert.fail(`no stream begins with ${kind}`);
  }

  async accept(): Promise<this> {
    this.events.onReady();
    await settle();
    this.last("hello").send({ kind: "hello" });
    await settle();
    return this;
  }

  fail(code?: number): void {
    this.isClosed = true;
    this.events.onClosed("lost", code);
  }
}

export class World implements Host {
  time = 0;
  /** As in a hidden tab, timers fire only at multiples of this. */
  timerStep = 1;
  hint: (() => void) | undefined;
  readonly links: FakeLink[] = [];
  readonly timers = new Set<{ due: number; then: () => void }>();
  readonly session: Session;

  constructor(options: Partial<SessionOptions> = {}) {
    this.session = new Session({ urls: ["https://a/", "https://b/", "https://c/"], token: "Ada", ...options }, this);
  }

  /** With a member that has entered room 7. */
  static async entered(join: JoinOptions = {}, options: Partial<SessionOptions> = {}) {
    const world = new World(options);
    const room = world.session.join(7, join);
    await settle();
    const link = await world.link.accept();
    const stream = link.last("join");
    stream.send(welcome());
    await world.pass(2000);
    assert.deepEqual(events(room), ["entered "]);
    return { world, session: world.session, room, link, stream };
  }

  get link(): FakeLink {
    return this.links.at(-1) ?? assert.fail("nothing was dialled");
  }

  now(): number {
    return this.time;
  }

  random(): number {
    return 0.5;
  }

  after(delay: number, then: () => void): () => void {
    const timer = { due: Math.ceil((this.time + Math.max(delay, 1)) / this.timerStep) * this.timerStep, then };
    this.timers.add(timer);
    return () => this.timers.delete(timer);
  }

  watch(hint: () => void): () => void {
    this.hint = hint;
    return () => (this.hint = undefined);
  }

  dial(url: string, linkEvents: LinkEvents): Link {
    this.links.push(new FakeLink(url, this.time, linkEvents));
    return this.link;
  }

  async pass(duration: number): Promise<void> {
    const end = this.time + duration;
    for (;;) {
      await settle();
      const [timer] = [...this.timers].sort((one, other) => one.due - other.due);
      if (!timer || timer.due > end) break;
      this.timers.delete(timer);
      this.time = Math.max(this.time, timer.due);
      timer.then();
    }
    this.time = end;
  }
}
