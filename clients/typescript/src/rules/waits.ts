// When to ask, to give up and to try again. Times are in milliseconds, and journal/typescript-client.md has the reasons.

/** A timer that is later than this was held up by a suspend or a hidden tab, and the answer may be waiting to be read. */
const LATENESS_MAX = 500;

/** The wait for an answer. A late timer is excused only once, since in a hidden tab every one is late. */
export class Wait {
  due = Infinity;
  #isExcused = false;

  begin(due: number): void {
    [this.due, this.#isExcused] = [due, false];
  }

  isOver(now: number): boolean {
    if (now - this.due > LATENESS_MAX && !this.#isExcused) [this.due, this.#isExcused] = [now + LATENESS_MAX, true];
    return now >= this.due;
  }
}

/** When to leave a gateway that answers probes, as one that is cut off from its cluster still does. */
export class Patience {
  /** No wait counts from before this. */
  #answeredAt = -Infinity;
  /** When the present wait began. */
  #since = -Infinity;
  #hasProbed = false;
  readonly #wait = new Wait();
  deadline = Infinity;

  restart(now: number): void {
    this.#answeredAt = now;
  }

  /** An answer has been owed since `owedSince`, and may take `span`. A probe asks whether it is in a queue that moves. */
  poll(now: number, owedSince: number, span: number): "wait" | "probe" | "leave" {
    const since = Math.max(owedSince, this.#answeredAt);
    if (since !== this.#since) {
      [this.#since, this.#hasProbed] = [since, false];
      this.#wait.begin(since + span);
    }
    if (this.#wait.isOver(now)) return "leave";
    const probes = !this.#hasProbed && now >= since + span / 2;
    this.#hasProbed ||= probes;
    this.deadline = this.#hasProbed ? this.#wait.due : since + span / 2;
    return probes ? "probe" : "wait";
  }
}

/** A flow has stopped after so many of its usual gaps. */
const GAPS = 3;
const PAUSE_MIN = 250;
const PAUSE_MAX = 1000;
const AFTER_SENDING = 500;
/** An idle page must be on another gateway within the 10 s of history that every room keeps, and a busy one must hear of a drain. */
const PROBE_EVERY = 5000;
/** A radio that has received within this time is still awake, and answers sooner. */
const AWAKE = 2500;
const ANSWER_TIME = { awake: 400, asleep: 1000 };

/** Notices that a gateway has stopped. A page sees no ACKs, so it has to ask. */
export class Pulse {
  isSilent = false;
  #lastArrival = -Infinity;
  /** A moving average. */
  #gap = 2 * PAUSE_MAX;
  #roundTrip = 0;
  #probeAt = Infinity;
  #lastProbe: number;
  readonly #answer = new Wait();

  constructor(public lastHeard: number) {
    this.#lastProbe = lastHeard;
  }

  get deadline(): number {
    return this.#answer.due < Infinity ? this.#answer.due : Math.min(this.#probeAt, this.#lastProbe + PROBE_EVERY);
  }

  onArrival(now: number): void {
    this.#onHeard(now);
    if (now > this.#lastArrival) this.#gap = (3 * this.#gap + Math.min(now - this.#lastArrival, 2 * PAUSE_MAX)) / 4;
    this.#lastArrival = now;
    if (GAPS * this.#gap <= PAUSE_MAX) this.probeBy(now + Math.max(GAPS * this.#gap, PAUSE_MIN));
  }

  onAnswer(now: number, askedAt: number): void {
    this.#onHeard(now);
    // One that has waited out a tunnel says little about the next.
    this.#roundTrip = Math.min(now - askedAt, ANSWER_TIME.asleep);
  }

  /** The application has every stream, so the probe has not left. */
  onProbeUnsent(): void {
    this.#answer.begin(Infinity);
  }

  onSent(now: number): void {
    this.probeBy(now + AFTER_SENDING);
  }

  probeBy(time: number): void {
    if (this.#answer.due === Infinity) this.#probeAt = Math.min(this.#probeAt, time);
  }

  /** Returns whether to send a probe now. */
  poll(now: number): boolean {
    if (this.#answer.isOver(now)) {
      this.isSilent = true;
      this.#answer.begin(Infinity);
    }
    if (now < this.deadline) return false;
    [this.#probeAt, this.#lastProbe] = [Infinity, now];
    this.#answer.begin(
      now + Math.max(ANSWER_TIME[now - this.lastHeard < AWAKE ? "awake" : "asleep"], 3 * this.#roundTrip),
    );
    return true;
  }

  #onHeard(now: number): void {
    [this.lastHeard, this.isSilent, this.#probeAt] = [now, false, Infinity];
    this.#answer.begin(Infinity);
  }
}

/** What has worked for this long did not fail for anything that the next try would meet too. */
export const LASTING = 1000;

/** When a room or a request tries again on one connection. The first reset costs no wait, since a move is one. */
export class Backoff {
  nextTry = -Infinity;
  #wait = 0;

  onFailed(now: number, random: number): void {
    if (now - this.nextTry >= LASTING + this.#wait) this.#wait = 0;
    this.nextTry = now + (this.#wait * (1 + random)) / 2;
    this.#wait = Math.min(Math.max(2 * this.#wait, 20), 1000);
  }
}

/** So that a dead gateway's pages do not all come at once. */
const FIRST_WAIT_MAX = 250;
const DIAL_WAIT_MIN = 1000;
const DIAL_WAIT_MAX = 8000;
/** So many dials in a row, or one for each gateway, follow a failure at once. */
const PROMPT_DIALS = 2;

/**
 * When to dial. Chromium doubles its own delay with each dial that has failed in the last five minutes, up to a minute.
 * So after one pass through the gateways, fewer dials bring a page back sooner.
 */
export class Redial {
  due = -Infinity;
  #tries = 0;
  readonly #prompt: number;

  constructor(gateways: number) {
    this.#prompt = Math.max(gateways, PROMPT_DIALS);
  }

  onDialled(now: number, random: number): void {
    this.#tries += 1;
    const wait = Math.min(DIAL_WAIT_MIN * 2 ** Math.max(this.#tries - this.#prompt, 0), DIAL_WAIT_MAX);
    this.due = now + wait * (1 - random / 4);
  }

  onFailed(now: number): void {
    if (this.#tries < this.#prompt) this.hasten(now);
  }

  /** A connection is lost, or has gone silent. */
  onLost(now: number, random: number, hasLasted: boolean): void {
    if (hasLasted) this.#tries = 0;
    if (this.#tries < this.#prompt) this.due = now + FIRST_WAIT_MAX * random;
  }

  hasten(now: number): void {
    this.due = Math.min(this.due, now);
  }
}
