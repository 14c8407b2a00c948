import { type Abortable, type Data, limitedCopyOf, until } from "./calls.js";
import { EndedError, FullError } from "./rules/errors.js";
import type { Bytes, End, Fate, Position, RoomEvent } from "./rules/events.js";
import type { Machine } from "./rules/machine.js";
import type { Member } from "./rules/member.js";

const LIFETIME_MAX = 2 ** 32 - 1;
const WAITING_MAX = 256;

export interface PublishOptions {
  /** Makes the message brief: so many milliseconds after it is taken, it is neither sent nor replayed. */
  lifetime?: number | undefined;
}

/** A player's place in a room, from `Session.join`. Read its events, even if you only publish. */
export class Room implements AsyncIterable<RoomEvent> {
  readonly #machine: Machine;
  readonly #member: Member;
  /** The messages of calls that wait for room in the outbox, which they get in turn. */
  readonly #waiting = new Set<Bytes>();

  constructor(machine: Machine, member: Member) {
    this.#machine = machine;
    this.#member = member;
  }

  get id(): bigint {
    return this.#member.room;
  }

  /** The place in the room's order after the last event that was taken. Store it with a snapshot, to join from. */
  get position(): Position | undefined {
    const { position } = this.#member;
    return position && { ...position };
  }

  /** Why the room has ended, if it has. Events may still wait. */
  get end(): End | undefined {
    return this.#member.ended;
  }

  /**
   * Takes a message, connected or not, and returns the ticket that its `fate` event will have.
   * Throws a `TooLongError`, a `FullError` or an `EndedError`, and the message then gets no fate.
   */
  publish(data: Data, options: PublishOptions = {}): number {
    const ticket = this.#offer(limitedCopyOf(data, "message"), lifetimeOf(options));
    if (ticket === undefined) {
      // Confirmations are what makes room.
      this.hurry();
      throw this.#full();
    }
    return ticket;
  }

  /** As {@link publish}, but waits while a queue is full. Up to 256 calls wait, in order. If it rejects, nothing was taken. */
  publishOrWait(data: Data, options: PublishOptions & Abortable = {}): Promise<number> {
    return this.#offerInTurn(data, options);
  }

  /**
   * As {@link publishOrWait}, but asks for the message's fate at once, and resolves to it.
   * An abort ends the wait, and does not take the message back.
   */
  async deliver(data: Data, options: PublishOptions & Abortable = {}): Promise<Fate> {
    let fate: Fate | undefined;
    await this.#offerInTurn(data, options, (decided) => (fate = decided));
    return until(this.#machine, options.signal, () => fate);
  }

  /** Asks for the fates of all messages so far, which otherwise may wait up to `confirmWithin`. */
  hurry(): void {
    this.#member.hurry();
    this.#machine.wake();
  }

  /** Hurries, and resolves once every message so far has its fate. */
  async decided({ signal }: Abortable = {}): Promise<void> {
    const ticket = this.#member.hurry();
    this.#machine.wake();
    await until(this.#machine, signal, () => this.#member.hasDecidedUntil(ticket) || undefined);
  }

  /** Leaves after all that was published. The `ended` event follows their fates. */
  leave(): void {
    this.#member.leave();
    this.#machine.wake();
  }

  /** The next event if one waits, for a game loop. */
  tryNext(): RoomEvent | undefined {
    const wasFull = this.#member.isInboxFull;
    const event = this.#member.nextEvent();
    if (wasFull) this.#machine.wake();
    return event;
  }

  /** The next event, or nothing once `ended` has been taken. An abort loses no event. */
  async next({ signal }: Abortable = {}): Promise<RoomEvent | undefined> {
    return (await until(this.#machine, signal, () => this.tryNext() ?? (this.end && null))) ?? undefined;
  }

  /** Every event, up to `ended`. Leaving the loop does not leave the room, and another loop goes on from there. */
  async *events(options: Abortable = {}): AsyncGenerator<RoomEvent, void> {
    for (let event; (event = await this.next(options));) yield event;
  }

  [Symbol.asyncIterator](): AsyncGenerator<RoomEvent, void> {
    return this.events();
  }

  #offer(bytes: Bytes, lifetime: number, onFate?: (fate: Fate) => void): number | undefined {
    const member = this.#member;
    if (member.ended ?? member.isLeaving) throw new EndedError(member.ended ?? { cause: "left", reason: "" });
    const [first = bytes] = this.#waiting;
    if (first !== bytes) return undefined;
    const ticket = member.publish(this.#machine.host.now(), bytes, lifetime, onFate);
    if (ticket === undefined) return undefined;
    this.#waiting.delete(bytes);
    if (onFate || this.#waiting.size > 0) member.hurry();
    this.#machine.wake();
    return ticket;
  }

  async #offerInTurn(data: Data, options: PublishOptions & Abortable, onFate?: (fate: Fate) => void): Promise<number> {
    const [bytes, lifetime] = [limitedCopyOf(data, "message"), lifetimeOf(options)];
    if (this.#waiting.size >= WAITING_MAX) throw this.#full();
    this.#waiting.add(bytes);
    try {
      const taken = until(this.#machine, options.signal, () => this.#offer(bytes, lifetime, onFate));
      if (this.#waiting.size > 0) this.hurry();
      return await taken;
    } finally {
      if (this.#waiting.delete(bytes)) this.#machine.wake();
    }
  }

  #full(): FullError {
    const cause = this.#member.isInboxFull ? "its events have not been read" : "too many messages await their fate";
    return new FullError(`room ${this.id} takes no more for now, since ${cause}`);
  }
}

function lifetimeOf({ lifetime }: PublishOptions): number {
  if (lifetime === undefined) return Infinity;
  if (typeof lifetime !== "number" || !(lifetime > 0 && lifetime <= LIFETIME_MAX)) {
    throw new RangeError(`a lifetime is above 0 and at most ${LIFETIME_MAX} ms`);
  }
  return Math.ceil(lifetime);
}
