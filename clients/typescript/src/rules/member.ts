// One member's side of one room, across any number of streams. Times are in milliseconds.

import type { Bytes, End, Fate, GapCause, Position, RoomEvent, Start } from "./events.js";
import { type Held, Inbox, Outbox } from "./queues.js";
import { Uplink } from "./uplink.js";
import { Broken, type Down, gatewayFrames, INDEX_LIMIT, opening, TRY_BITS, type Welcome, Writer } from "./wire.js";

/** Messages are framed only as the stream takes them, so that a brief one can still expire while it waits. */
const BATCH = 16 << 10;
/** A member that is leaving must reach its fates and its END well within a close's time, even if nobody reads its events. */
const UNREAD_PATIENCE = 3000;

/** A member's limits and waits. Times are in milliseconds. */
export interface RoomConfig {
  /** The bytes of messages that may await their fate, each counted with 64 more. One message always fits. 256 KiB. */
  outboxMax: number;
  /** The bytes of events that may wait, counted likewise. Past it the member stops reading and publishing. 1 MiB. */
  inboxMax: number;
  /** How long a confirmation may wait for another player's message to share its packet. 10,000. */
  confirmWithin: number;
  /**
   * Only a resume skips stale brief messages, so after a silence this long the member resumes on a new stream.
   * By default it is the lifetime of its own last brief message. Set it for a member that only hears them.
   */
  resumeAfterSilence: number;
}

export const ROOM_DEFAULTS: RoomConfig = {
  outboxMax: 256 << 10,
  inboxMax: 1 << 20,
  confirmWithin: 10_000,
  resumeAfterSilence: Infinity,
};

export class Member {
  ended: End | undefined;
  isLeaving = false;
  /** How many messages have had that fate. */
  unknown = 0;
  /** How many have expired because the room ended. */
  unsent = 0;

  #stage: "detached" | "awaitsWelcome" | "welcomed" | "awaitsEnd" = "detached";
  /** Where the next stream is to hear from. */
  #start: Start;
  /** That of its last JOIN. */
  #attempt: bigint | undefined;
  /** The seat whose messages it counts. A "new seat" flag would not do, since the WELCOME that had it may be lost. */
  #seat: { epoch: bigint; number: bigint; decided: number } | undefined;
  readonly #outbox = new Outbox();
  readonly #inbox = new Inbox();
  #input = gatewayFrames();
  #uplink = new Uplink();
  /** When the brief message expires that waits for the uplink. */
  #heldUntil = Infinity;
  /** Verdicts on earlier tickets are wanted at once. */
  #urgentUntil = 0;
  #lastLifetime = Infinity;
  #isSilent = false;
  /** The application's last word was `away`. */
  #isAway = false;
  /** It is leaving, and has told the application that it keeps no more of the others' entries. */
  #isSkipping = false;
  /** When it begins to, unless the application takes an event first. */
  skipsAt = Infinity;

  constructor(
    readonly room: bigint,
    start: Start,
    private readonly config: RoomConfig,
  ) {
    this.#start = start;
  }

  get position(): Position | undefined {
    return this.#inbox.position;
  }

  get isInboxFull(): boolean {
    return this.#inbox.size > this.config.inboxMax;
  }

  get isReading(): boolean {
    return this.#isSkipping || !this.isInboxFull;
  }

  get wantsStream(): boolean {
    return this.#stage === "detached" && !this.ended && this.isReading;
  }

  /** Whether the gateway owes a prompt answer to a JOIN, an ASK or a LEAVE, and the member would read it. */
  get awaitsAnswer(): boolean {
    return !this.ended && this.isReading && (this.#stage !== "welcomed" || this.#outbox.asked > 0);
  }

  /** After how long a silence it is to get a new stream. */
  get resumesAfterSilence(): number {
    if (this.#stage !== "welcomed") return Infinity;
    return this.config.resumeAfterSilence < Infinity ? this.config.resumeAfterSilence : this.#lastLifetime;
  }

  /** When a brief message that the stream may still carry expires. In a silence it is to get a new stream then. */
  get streamExpires(): number {
    let first = Infinity;
    if (this.#isWelcomed) for (const { expires } of this.#outbox.allSent()) first = Math.min(first, expires);
    return first;
  }

  /** What is left of the messages that were written: an ASK, their fates, or nothing. */
  get sentAwait(): "ask" | "fates" | undefined {
    if (this.#outbox.sent === 0) return undefined;
    return this.#outbox.unasked ? "ask" : "fates";
  }

  /** The bytes of messages that were written and have no fate. */
  get undecidedBytes(): number {
    let sum = 0;
    for (const { data } of this.#outbox.allSent()) sum += data.length;
    return sum;
  }

  /** When it has output, even if nothing else happens. */
  get outputAt(): number {
    if (!this.#canWrite) return Infinity;
    return Math.min((this.#outbox.unasked?.sentAt ?? Infinity) + this.config.confirmWithin, this.#heldUntil);
  }

  get #isWelcomed(): boolean {
    return this.#stage === "welcomed" || this.#stage === "awaitsEnd";
  }

  get #canWrite(): boolean {
    return this.#stage === "welcomed" && !this.#isSilent;
  }

  /** Returns the message's ticket, or nothing if a queue is full. The member must be neither leaving nor ended. */
  publish(now: number, data: Bytes, lifetime = Infinity, onFate?: Held["onFate"]): number | undefined {
    const fits = () => !this.isInboxFull && this.#outbox.hasRoom(data.length, this.config.outboxMax);
    if (lifetime < Infinity) {
      if (!fits()) this.#expire(now);
      this.#lastLifetime = lifetime;
    }
    return fits() ? this.#outbox.push(data, now + lifetime, onFate) : undefined;
  }

  /** Asks for the fates of all messages so far. Returns the next ticket. */
  hurry(): number {
    return (this.#urgentUntil = this.#outbox.nextTicket);
  }

  hasDecidedUntil(ticket: number): boolean {
    return (this.#outbox.oldest?.ticket ?? Infinity) >= ticket;
  }

  nextEvent(): RoomEvent | undefined {
    this.skipsAt = Infinity;
    return this.#inbox.shift();
  }

  /** Leaves after all that was published. */
  leave(): void {
    this.isLeaving = true;
    this.#endIfCancelled();
  }

  /** Ends the room from this side. What was sent and is undecided is unknown. */
  end(end: End): void {
    if (this.ended) return;
    this.#forgetSent();
    this.unsent = this.#expire(Infinity);
    this.#tell({ type: "ended", ...end });
    this.ended = end;
    this.detach();
  }

  /**
   * Returns a new stream's first bytes. `number` must be higher than any that the session has given a member.
   * The first names the membership, so that a gateway can tell a repeated JOIN from a new one.
   */
  attach(number: number): Bytes {
    this.detach();
    const attempt = (this.#attempt = this.#attempt === undefined ? BigInt(number) << TRY_BITS : this.#attempt + 1n);
    this.#stage = "awaitsWelcome";
    return opening({ kind: "join", room: this.room, attempt, isFirst: !this.#seat, from: this.#start });
  }

  /** The stream or its connection has ended. */
  detach(): void {
    this.#stage = "detached";
    this.#isSilent = false;
    [this.#input, this.#uplink] = [gatewayFrames(), new Uplink()];
    if (!this.ended) this.#setAway(true);
    this.#endIfCancelled();
  }

  /** While the connection is silent, messages wait here. There they can expire, and their fates stay certain. */
  setSilent(isSilent: boolean): void {
    this.#isSilent = isSilent;
    if (this.#isWelcomed) this.#setAway(isSilent);
  }

  /** Gives up what a leaving member need not wait for. Call it at {@link skipsAt}, and after any change. */
  poll(now: number): void {
    if (this.#stage === "awaitsWelcome") this.#uplink.onJoined(now);
    if (this.isLeaving && !this.#seat) this.#expire(now);
    this.#endIfCancelled();
    if (!this.isLeaving || this.isReading || this.ended) return;
    this.skipsAt = Math.min(this.skipsAt, now + UNREAD_PATIENCE);
    if (this.skipsAt <= now) {
      [this.#isSkipping, this.skipsAt] = [true, Infinity];
      this.#tell({ type: "gap", cause: "unread", players: [] });
    }
  }

  /** What the stream is to take now. */
  output(now: number): Bytes | undefined {
    if (!this.#canWrite) return undefined;
    const [outbox, uplink, writer] = [this.#outbox, this.#uplink, new Writer()];
    uplink.onDecided(now, outbox.oldest?.ticket ?? Infinity);
    this.#heldUntil = Infinity;
    for (let held; writer.length < BATCH && (held = outbox.unsent);) {
      const { data, expires } = held;
      if (expires <= now) {
        this.#expire(now);
        continue;
      }
      if (now + uplink.delay(now) >= expires) {
        this.#heldUntil = expires;
        break;
      }
      if (expires < Infinity) uplink.onWritten(data.length);
      writer.put(
        expires === Infinity ? { kind: "publish", data } : { kind: "brief", lifetime: Math.ceil(expires - now), data },
      );
      held.sentAt = Math.min(held.sentAt, now);
      outbox.sent += 1;
    }
    if (this.isLeaving && !outbox.unsent) {
      writer.put({ kind: "leave" });
      this.#stage = "awaitsEnd";
    } else if (this.#shouldAsk(now, writer.length > 0)) {
      writer.put({ kind: "ask" });
      outbox.asked = outbox.sent;
      uplink.onAsked(now, outbox.unsent?.ticket ?? outbox.nextTicket);
    }
    return writer.length > 0 ? writer.take() : undefined;
  }

  /** Takes bytes of the stream. Give it no more while {@link read} returns false. */
  receive(bytes: Uint8Array): void {
    if (this.#stage !== "detached") this.#input.push(bytes);
  }

  /**
   * Handles the frames that it has, and returns false if it had to stop since the inbox is full.
   * A gateway that breaks the protocol ends the room, since another stream would only meet the same fault.
   */
  read(): boolean {
    try {
      for (let frame; this.isReading && (frame = this.#input.next());) this.#handleFrame(frame);
    } catch (error) {
      if (!(error instanceof Broken)) throw error;
      this.end({ cause: "broken", reason: error.message });
    }
    return this.isReading;
  }

  /** A JOIN that is sent only to leave again could throw the player's other device out. */
  #endIfCancelled(): void {
    if (this.isLeaving && this.#stage === "detached" && !this.#seat && this.#outbox.size === 0) {
      this.end({ cause: "left", reason: "" });
    }
  }

  #shouldAsk(now: number, hasMessage: boolean): boolean {
    const oldest = this.#outbox.unasked;
    if (!oldest) return false;
    // An ASK that goes with a message takes no packet of its own, so that is worth going early for.
    const wait = this.config.confirmWithin / (hasMessage ? 2 : 1);
    const isFilling = 2 * this.#outbox.size >= this.config.outboxMax;
    return oldest.ticket < this.#urgentUntil || oldest.sentAt + wait <= now || isFilling || this.#uplink.wantsAsk;
  }

  #handleFrame(frame: Down): void {
    switch (frame.kind) {
      case "end":
        // After a WELCOME it follows the verdict on all that the log has.
        if (this.#isWelcomed) this.#outbox.rewind(0);
        this.end({ cause: frame.cause, reason: frame.reason });
        return;
      case "welcome":
      case "skip":
        if (this.#isWelcomed) throw new Broken("a frame is out of place");
        this.#handleWelcome(frame);
        return;
      case "hello":
      case "answer":
        throw new Broken("a frame is out of place");
    }
    if (!this.#isWelcomed || typeof this.#start === "string") throw new Broken("an entry came before WELCOME");
    const index = this.#start.index + 1n;
    if (index >= INDEX_LIMIT) throw new Broken("its index has run out");
    this.#start = { epoch: this.#start.epoch, index };
    if (frame.kind === "own") this.#decide("confirmed");
    else if (frame.kind === "refused") this.#decide("refused");
    else if (this.#isSkipping) return;
    else if (frame.kind === "message") this.#tell({ type: "message", from: frame.from, data: frame.data });
    else if (frame.kind === "joined" || frame.kind === "left") this.#tell({ type: frame.kind, player: frame.player });
    else if (frame.kind === "stale") this.#tell({ type: "stale" });
  }

  #handleWelcome({ kind, position, seat, count, lastRefused, players }: Welcome): void {
    const isFirst = !this.#seat;
    if (this.#seat?.epoch !== position.epoch || this.#seat.number !== seat) {
      this.#forgetSent();
      // A lone gateway that it returns to still counts the messages of its earlier stay.
      this.#seat = { epoch: position.epoch, number: seat, decided: Number(count) };
    }
    // The fence makes `count` final: a later message is in no log, and never will be.
    const decided = BigInt(this.#seat.decided);
    const inLog = count - decided;
    if (inLog < 0 || inLog > this.#outbox.sent) throw new Broken("its count of the seat's messages is not the phone's");
    this.#outbox.rewind(Number(inLog));
    if (!isFirst) this.hurry();
    this.#stage = "welcomed";

    const asked = this.#start;
    let gap: GapCause | undefined;
    if (typeof asked === "string") {
      if (kind === "skip") gap = "history-gone";
    } else if (asked.epoch !== position.epoch) {
      gap = "log-lost";
    } else if (asked.index !== position.index) {
      if (asked.index > position.index && !isFirst) throw new Broken("its log has gone back");
      for (let number = decided + 1n; number <= count; number++) {
        this.#decide(number < lastRefused ? "unknown" : number === lastRefused ? "refused" : "confirmed");
      }
      // If it has skipped only its own messages, and knows their fates, it has missed nothing.
      if (asked.index + inLog !== position.index || decided + 1n < lastRefused) gap = "history-gone";
    }
    // A position that the application stores must not be past a gap that it has yet to hear of.
    if (!gap) this.#start = position;
    if (isFirst) this.#tell({ type: "entered", players: [...players] });
    this.#setAway(this.#isSilent);
    if (gap) {
      this.#start = position;
      this.#tell({ type: "gap", cause: gap, players });
    }
  }

  #decide(fate: Fate): void {
    const held = this.#outbox.takeSent();
    if (!held) throw new Broken("it decided a message that was not sent");
    if (this.#seat) this.#seat.decided += 1;
    this.#tellFate(held, fate);
  }

  #forgetSent(): void {
    while (this.#outbox.sent > 0) this.#decide("unknown");
  }

  #expire(now: number): number {
    const expired = this.#outbox.takeExpired(now);
    for (const held of expired) this.#tellFate(held, "expired");
    return expired.length;
  }

  #tellFate({ ticket, data, onFate }: Held, fate: Fate): void {
    if (fate === "unknown") this.unknown += 1;
    this.#tell({ type: "fate", ticket, fate, data });
    onFate?.(fate);
  }

  #setAway(isAway: boolean): void {
    if (!this.#seat || this.#isAway === isAway) return;
    this.#isAway = isAway;
    this.#tell({ type: isAway ? "away" : "back" });
  }

  #tell(event: RoomEvent): void {
    this.#inbox.push(event, typeof this.#start === "string" ? undefined : this.#start);
  }
}
