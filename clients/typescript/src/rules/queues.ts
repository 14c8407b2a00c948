// A member's two queues.

import type { Bytes, Fate, Position, RoomEvent } from "./events.js";

/** What an event, a name in it or a held message counts beside its bytes, so that empty ones are bounded too. */
const OVERHEAD = 64;

/** `Array.shift` may take time in proportion to the length. */
class Queue<Item> {
  #items: (Item | undefined)[] = [];
  #head = 0;

  get length(): number {
    return this.#items.length - this.#head;
  }

  at(index: number): Item | undefined {
    return this.#items[this.#head + index];
  }

  push(item: Item): void {
    this.#items.push(item);
  }

  shift(): Item | undefined {
    const item = this.at(0);
    if (item === undefined) return undefined;
    this.#items[this.#head++] = undefined;
    if (this.#head >= this.length) [this.#items, this.#head] = [this.#items.slice(this.#head), 0];
    return item;
  }

  remove(index: number, count: number): Item[] {
    return this.#items.splice(this.#head + index, count) as Item[];
  }
}

export interface Held {
  readonly ticket: number;
  readonly data: Bytes;
  readonly expires: number;
  readonly onFate: ((fate: Fate) => void) | undefined;
  /** When it was first sent. */
  sentAt: number;
}

/** A member's own messages until their fates, in order. Those that were sent come first, and may be in the log. */
export class Outbox {
  readonly #held = new Queue<Held>();
  sent = 0;
  /** How many of the sent ones an ASK on this stream covers. */
  asked = 0;
  size = 0;
  nextTicket = 0;

  get oldest(): Held | undefined {
    return this.#held.at(0);
  }

  get unsent(): Held | undefined {
    return this.#held.at(this.sent);
  }

  get unasked(): Held | undefined {
    return this.asked < this.sent ? this.#held.at(this.asked) : undefined;
  }

  /** Those that were sent. */
  *allSent(): Generator<Held> {
    for (let index = 0, held; index < this.sent && (held = this.#held.at(index)); index++) yield held;
  }

  /** An empty one takes any message. */
  hasRoom(length: number, max: number): boolean {
    return this.size === 0 || this.size + OVERHEAD + length <= max;
  }

  push(data: Bytes, expires: number, onFate: Held["onFate"]): number {
    this.size += OVERHEAD + data.length;
    this.#held.push({ ticket: this.nextTicket, data, expires, onFate, sentAt: Infinity });
    return this.nextTicket++;
  }

  /** Only the oldest `inLog` are in the log, so the rest count as unsent again. */
  rewind(inLog: number): void {
    [this.sent, this.asked] = [inLog, 0];
  }

  takeSent(): Held | undefined {
    const held = this.sent > 0 ? this.#held.shift() : undefined;
    if (held) {
      this.sent -= 1;
      this.asked = Math.max(this.asked - 1, 0);
      this.size -= OVERHEAD + held.data.length;
    }
    return held;
  }

  /** Every unsent message whose lifetime has passed. */
  takeExpired(now: number): Held[] {
    const expired = [];
    for (const held of this.#held.remove(this.sent, Infinity)) {
      if (held.expires > now) {
        this.#held.push(held);
      } else {
        expired.push(held);
        this.size -= OVERHEAD + held.data.length;
      }
    }
    return expired;
  }
}

/** Events that wait for the application. */
export class Inbox {
  readonly #entries = new Queue<{ event: RoomEvent; size: number; position: Position | undefined }>();
  size = 0;
  /** The position after the last event that was taken. */
  position: Position | undefined;

  push(event: RoomEvent, position: Position | undefined): void {
    const last = this.#entries.length - 1;
    // A path that flaps must not fill the inbox of an application that is not reading.
    if (event.type === "away" && this.#entries.at(last)?.event.type === "back") {
      this.#entries.remove(last, 1);
      this.size -= OVERHEAD;
      return;
    }
    const size = OVERHEAD + sizeOf(event);
    this.size += size;
    this.#entries.push({ event, size, position });
  }

  shift(): RoomEvent | undefined {
    const entry = this.#entries.shift();
    if (entry) {
      this.size -= entry.size;
      this.position = entry.position;
    }
    return entry?.event;
  }
}

function sizeOf(event: RoomEvent): number {
  switch (event.type) {
    case "message":
      return event.from.length + event.data.length;
    case "fate":
      return event.data.length;
    case "joined":
    case "left":
      return event.player.length;
    case "entered":
    case "gap":
      return event.players.reduce((sum, player) => sum + OVERHEAD + player.length, 0);
    default:
      return 0;
  }
}
