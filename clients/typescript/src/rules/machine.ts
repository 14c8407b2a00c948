// A session's state across its connections: which gateway to dial, and when it is over.

import { Carrier } from "./carrier.js";
import type { Bytes, End } from "./events.js";
import type { Host, Link } from "./host.js";
import type { Member } from "./member.js";
import { Redial } from "./waits.js";
import { CODE_AGAIN, DRAIN_REASON, MESSAGE_MAX } from "./wire.js";

/** A session's limits and waits. Times are in milliseconds. */
export interface SessionConfig {
  /** A further room ends at once, as `full`. If rooms are being left, up to as many again wait for those. 64. */
  roomsMax: number;
  /** A further request fails with a `FullError`. 256. */
  requestsMax: number;
  /**
   * How long a gateway may leave a login, a join, a leave or a hurried message unanswered, while it sends nothing in any room.
   * It doubles with each gateway in a row. 5,000.
   */
  patience: number;
  /** When `close` gives up. 10,000. */
  closeTimeout: number;
}

export const SESSION_DEFAULTS: SessionConfig = { roomsMax: 64, requestsMax: 256, patience: 5000, closeTimeout: 10_000 };

/** Why a dial or a connection has failed. A browser does not say why a dial did. */
export interface Failure {
  readonly url: string;
  readonly reason: string;
}

export interface Pending {
  /** All that its stream carries. */
  readonly bytes: Bytes;
  outcome?: Bytes | End;
}

export class Machine {
  /** In the order of their joins. */
  readonly members = new Set<Member>();
  readonly requests = new Set<Pending>();
  /** Each is called after every change. */
  readonly waiters = new Set<() => void>();
  carrier: Carrier | undefined;
  lastFailure: Failure | undefined;
  /** How many gateways in a row were left for answering nothing. */
  stalls = 0;
  end: End | undefined;
  unknown = 0;
  unsent = 0;
  /** The numbers of the last JOIN and the last request. */
  lastJoin = 0;
  lastRequest = 0;

  /** None is given up while the session lasts, since Chromium counts that as a failure, and may be holding it back. */
  readonly #dials = new Map<string, Link>();
  /** The gateways, from the one that was dialled longest ago. */
  readonly #urls: Set<string>;
  readonly #redial: Redial;
  #closeDeadline: number | undefined;
  #isAwake = false;
  #timer: { due: number; cancel: () => void } | undefined;
  readonly #unwatch: () => void;

  constructor(
    readonly host: Host,
    urls: string[],
    readonly instance: bigint,
    private readonly token: () => Promise<Bytes>,
    readonly config: SessionConfig,
  ) {
    this.#urls = new Set(urls);
    this.#redial = new Redial(this.#urls.size);
    this.#unwatch = host.watch(() => {
      // A page that is hidden may be suspended next, for longer than its seat is kept.
      for (const member of this.members) member.hurry();
      this.carrier?.pulse.probeBy(host.now());
      this.#redial.hasten(host.now());
      this.wake();
    });
    this.wake();
  }

  /** Why it takes no more rooms or requests. */
  get refusal(): End | undefined {
    return this.end ?? (this.#closeDeadline === undefined ? undefined : CLOSED);
  }

  get #needsGateway(): boolean {
    return this.carrier?.pulse.isSilent ?? true;
  }

  add(member: Member): void {
    this.#forgetEnded();
    const { refusal, config } = this;
    const staying = [...this.members].filter((other) => !other.isLeaving);
    if (refusal) {
      member.end(refusal);
    } else if (staying.some((other) => other.room === member.room)) {
      member.end({ cause: "already-joined", reason: "" });
    } else if (staying.length >= config.roomsMax || this.members.size >= 2 * config.roomsMax) {
      member.end({ cause: "full", reason: `a session has at most ${config.roomsMax} rooms` });
    } else {
      this.members.add(member);
      this.wake();
    }
  }

  beginClose(): void {
    this.#closeDeadline ??= this.host.now() + this.config.closeTimeout;
    for (const member of this.members) member.leave();
    this.wake();
  }

  finish(end = CLOSED): void {
    if (this.end) return;
    this.end = end;
    for (const member of this.members) member.end(end);
    this.#forgetEnded();
    for (const request of this.requests) request.outcome = end;
    this.requests.clear();
    for (const link of this.#dials.values()) link.close();
    this.carrier?.close();
    this.carrier = undefined;
    this.#timer?.cancel();
    this.#unwatch();
    this.wake();
  }

  /** Leaves the connection in use for another. */
  drop(reason: string): void {
    const { carrier, host } = this;
    if (!carrier) return;
    if (!carrier.pulse.isSilent) this.#redial.onLost(host.now(), host.random(), carrier.hasLasted(host.now()));
    this.lastFailure = { url: carrier.url, reason };
    this.carrier = undefined;
    carrier.close();
    this.wake();
  }

  onSilent(now: number): void {
    if (!this.carrier) return;
    this.lastFailure = { url: this.carrier.url, reason: "it has gone silent" };
    this.#redial.onLost(now, this.host.random(), this.carrier.hasLasted(now));
  }

  /** Something has changed. All that the application does in one go shares a write, and waits for no timer. */
  wake(): void {
    if (this.#isAwake) return;
    this.#isAwake = true;
    queueMicrotask(() => {
      this.#isAwake = false;
      if (!this.end) this.#poll(this.host.now());
      for (const waiter of this.waiters) waiter();
    });
  }

  #poll(now: number): void {
    let deadline = this.#closeDeadline ?? Infinity;
    for (const member of this.members) member.poll(now);
    deadline = Math.min(deadline, this.carrier?.poll(now) ?? Infinity);
    this.#forgetEnded();
    for (const member of this.members) {
      // Reading may just have filled its inbox.
      member.poll(now);
      deadline = Math.min(deadline, member.skipsAt);
    }
    if (this.#closeDeadline !== undefined && (now >= this.#closeDeadline || this.#isSettled())) this.finish();
    else if (this.#needsGateway) deadline = Math.min(deadline, this.#dialIfDue(now));
    // A timer that is early costs one poll, which is less than setting it anew with each message.
    if (this.end || deadline >= (this.#timer?.due ?? Infinity)) return;
    this.#timer?.cancel();
    const cancel = this.host.after(deadline - now, () => {
      this.#timer = undefined;
      this.wake();
    });
    this.#timer = { due: deadline, cancel };
  }

  #forgetEnded(): void {
    for (const member of this.members) {
      if (!member.ended) continue;
      this.unknown += member.unknown;
      this.unsent += member.unsent;
      this.members.delete(member);
    }
  }

  /** Whether a close has nothing more to wait for. A LEAVE alone is not worth a dial. */
  #isSettled(): boolean {
    const isSettled = (member: Member) => this.#needsGateway && member.hasDecidedUntil(Infinity);
    return this.requests.size === 0 && [...this.members].every(isSettled);
  }

  #dialIfDue(now: number): number {
    const url = [...this.#urls].find((url) => !this.#dials.has(url));
    if (url === undefined) return Infinity;
    if (now < this.#redial.due) return this.#redial.due;
    this.#urls.delete(url);
    this.#urls.add(url);
    this.#redial.onDialled(now, this.host.random());
    try {
      const link: Link = this.host.dial(url, {
        onReady: () => this.#onReady(url, link),
        onClosed: (reason, code) => this.#onClosed(url, link, reason, code),
      });
      this.#dials.set(url, link);
    } catch (error) {
      this.finish({ cause: "disconnected", reason: String(error) });
    }
    return this.#redial.due;
  }

  #onReady(url: string, link: Link): void {
    this.#dials.delete(url);
    if (!this.#needsGateway) {
      link.close();
      return;
    }
    this.drop("it has gone silent");
    const carrier = (this.carrier = new Carrier(this, link, url));
    // So that every other gateway is tried before this one again.
    this.#urls.delete(url);
    this.#urls.add(url);
    this.token().then(
      (token) => {
        if (this.carrier !== carrier) return;
        if (token.length <= MESSAGE_MAX) carrier.logIn(token);
        else this.finish({ cause: "full", reason: `a token is at most ${MESSAGE_MAX} bytes` });
        this.wake();
      },
      (error: unknown) => {
        if (this.carrier === carrier) this.drop(`there is no token: ${String(error)}`);
      },
    );
    this.wake();
  }

  #onClosed(url: string, link: Link, reason: string, code = CODE_AGAIN): void {
    if (this.carrier?.link !== link) {
      this.#dials.delete(url);
      if (this.#needsGateway) this.lastFailure = { url, reason };
      this.#redial.onFailed(this.host.now());
      this.wake();
    } else if (code === CODE_AGAIN || reason === DRAIN_REASON) {
      this.drop(reason);
    } else {
      this.finish({ cause: "disconnected", reason: `the gateway closed with code ${code}: ${reason}` });
    }
  }
}

const CLOSED: End = { cause: "closed", reason: "" };
