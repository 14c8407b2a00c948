// The streams that a session has on one connection: its login, its rooms, its requests and its probes.

import type { Bytes, End } from "./events.js";
import type { Link, Stream } from "./host.js";
import type { Machine, Pending } from "./machine.js";
import type { Member } from "./member.js";
import { Backoff, LASTING, Patience, Pulse } from "./waits.js";
import { Broken, CODE_BROKEN, CODE_LATER, type Down, gatewayFrames, opening, PROBE } from "./wire.js";

/** So that requests leave streams for the rooms and for the application. */
const REQUESTS_UNDER_WAY_MAX = 32;
const STALL_DOUBLINGS_MAX = 4;
/** A lone gateway's log ends with it, so a page learns its messages' fates before it leaves one that drains. */
const DRAIN_PATIENCE = 1000;

interface Slot {
  stream: Stream | undefined;
  readonly backoff: Backoff;
}

interface RoomSlot extends Slot {
  /** Since when the gateway has owed an answer, and sent nothing. */
  owedSince: number;
}

export class Carrier {
  readonly pulse: Pulse;
  login: "awaitsToken" | "awaitsAnswer" | "passed" = "awaitsToken";
  /** Since when the login has been owed. */
  readonly #began: number;
  readonly #patience = new Patience();
  readonly #rooms = new Map<Member, RoomSlot>();
  readonly #requests = new Map<Pending, Slot>();
  #probe: Stream | undefined;
  #wasSilent = false;
  /** When it leaves at the latest, once the gateway has said that it drains. */
  #leavesAt = Infinity;
  /** When a room was first answered, or nothing was owed. */
  #servedAt = Infinity;

  constructor(
    private readonly machine: Machine,
    readonly link: Link,
    readonly url: string,
  ) {
    this.#began = machine.host.now();
    this.pulse = new Pulse(this.#began);
  }

  hasLasted(now: number): boolean {
    return now - this.#servedAt >= LASTING;
  }

  logIn(token: Bytes): void {
    const { machine } = this;
    this.login = "awaitsAnswer";
    this.#exchange(
      opening({ kind: "hello", instance: machine.instance, token }),
      (frame) => {
        if (frame.kind === "hello") {
          this.login = "passed";
          this.#patience.restart(machine.host.now());
          machine.lastFailure = undefined;
        } else {
          const end = endOf(frame);
          machine.finish(end.cause === "denied" ? { ...end, cause: "login-denied" } : end);
        }
      },
      (code) => {
        if (code !== CODE_BROKEN) machine.drop("the login was not answered");
        else machine.finish({ cause: "broken", reason: "it did not know the login, so it may not serve rooms" });
      },
    );
  }

  close(): void {
    this.link.close();
    for (const member of this.#rooms.keys()) member.detach();
  }

  /** Opens, sends and ends whatever is due, and returns when it is next needed. */
  poll(now: number): number {
    if (this.#leavesAt < Infinity) return this.#pollDrain(now);
    if (this.pulse.poll(now)) this.#sendProbe(now);
    if (this.#wasSilent !== this.pulse.isSilent) {
      this.#wasSilent = this.pulse.isSilent;
      this.#patience.restart(now);
      for (const member of this.#rooms.keys()) member.setSilent(this.#wasSilent);
      if (this.#wasSilent) this.machine.onSilent(now);
    }
    const next = this.login === "awaitsToken" ? Infinity : Math.min(this.#pollRooms(now), this.#pollRequests(now));
    return Math.min(next, this.#leaveIfStalled(now), this.pulse.deadline);
  }

  /** It opens no stream, and writes only as far as an ASK. */
  #pollDrain(now: number): number {
    let awaitsFates = false;
    for (const [member, { stream }] of this.#rooms) {
      if (member.read()) stream?.resume();
      member.hurry();
      const bytes = stream?.sending === "ready" && member.sentAwait === "ask" && member.output(now);
      if (bytes) stream.write(bytes);
      awaitsFates ||= stream !== undefined && member.sentAwait !== undefined;
    }
    if (awaitsFates && now < this.#leavesAt) return this.#leavesAt;
    this.machine.drop("the gateway is draining");
    return Infinity;
  }

  #sendProbe(now: number): void {
    this.#probe?.abandon();
    this.#probe = this.#exchange(
      opening({ kind: "otherVersion", version: PROBE }),
      (frame) => {
        this.pulse.onAnswer(this.machine.host.now(), now);
        const { cause } = endOf(frame);
        if (cause === "full") this.#patience.restart(this.machine.host.now());
        // A drain waits for the page's own close, and at its deadline Chromium can crash a page that is opening a stream.
        if (cause === "left") this.#leavesAt = Math.min(this.#leavesAt, this.machine.host.now() + DRAIN_PATIENCE);
      },
      (code) => {
        if (code === CODE_LATER) this.pulse.onProbeUnsent();
      },
      () => this.machine.wake(),
    );
  }

  /** A stream that has one frame each way. */
  #exchange(
    bytes: Bytes,
    onAnswer: (frame: Down) => void,
    onFailed: (code?: number) => void,
    onPiece = () => this.#onArrival(),
  ): Stream {
    const input = gatewayFrames();
    const stream = this.link.open({
      onData: (piece) => {
        onPiece();
        let frame: Down | undefined;
        try {
          input.push(piece);
          frame = input.next();
        } catch (error) {
          if (!(error instanceof Broken)) throw error;
          frame = { kind: "end", cause: "broken", reason: error.message };
        }
        if (frame) {
          stream.release();
          onAnswer(frame);
        }
        return true;
      },
      onEnd: (code) => {
        stream.abandon();
        onFailed(code);
        this.machine.wake();
      },
    });
    stream.write(bytes, true);
    this.pulse.onSent(this.machine.host.now());
    return stream;
  }

  #onArrival(): void {
    this.pulse.onArrival(this.machine.host.now());
    this.machine.wake();
  }

  #onFailed(slot: Slot): void {
    slot.stream = undefined;
    slot.backoff.onFailed(this.machine.host.now(), this.machine.host.random());
    this.machine.wake();
  }

  #pollRooms(now: number): number {
    for (const member of this.machine.members) {
      if (this.#rooms.has(member)) continue;
      this.#rooms.set(member, { stream: undefined, backoff: new Backoff(), owedSince: Infinity });
    }
    let deadline = Infinity;
    const taken = new Set<bigint>();
    for (const [member, slot] of this.#rooms) {
      if (member.read()) slot.stream?.resume();
      if (member.ended) {
        if (member.ended.cause === "broken") slot.stream?.abandon();
        else slot.stream?.release();
        this.#rooms.delete(member);
      } else if (!taken.has(member.room) && (slot.stream || taken.size < this.machine.config.roomsMax)) {
        // A later member's join would fence this one, and so hide the fates of its messages, or pass the limit.
        taken.add(member.room);
        deadline = Math.min(deadline, this.#pollRoom(now, member, slot));
      }
    }
    return deadline;
  }

  #pollRoom(now: number, member: Member, slot: RoomSlot): number {
    const { pulse } = this;
    let deadline = pulse.isSilent
      ? Math.min(pulse.lastHeard + member.resumesAfterSilence, member.streamExpires)
      : Infinity;
    if (deadline <= now) {
      slot.stream?.abandon();
      [slot.stream, deadline] = [undefined, Infinity];
      member.detach();
    }
    if (member.wantsStream) {
      if (now < slot.backoff.nextTry) deadline = slot.backoff.nextTry;
      else this.#join(now, member, slot);
    }
    const { stream } = slot;
    // Until then the JOIN may be waiting for a stream.
    const hasAsked = stream !== undefined && stream.sending !== "busy";
    for (let bytes; stream?.sending === "ready" && (bytes = member.output(now));) {
      stream.write(bytes);
      pulse.onSent(now);
    }
    if (stream?.sending === "ready") deadline = Math.min(deadline, member.outputAt);
    // A gateway that stops the stream may still be sending its END, so the receiving half decides what follows.
    const isOwed = member.awaitsAnswer || (stream?.sending === "stopped" && member.isReading);
    if (!isOwed) slot.owedSince = Infinity;
    else if (hasAsked && slot.owedSince === Infinity) slot.owedSince = now + timeToLeave(member.undecidedBytes);
    return deadline;
  }

  #join(now: number, member: Member, slot: RoomSlot): void {
    const stream = this.link.open({
      onData: (bytes) => {
        this.#onArrival();
        const arrival = this.machine.host.now();
        [slot.owedSince, this.#servedAt] = [Infinity, Math.min(this.#servedAt, arrival)];
        this.#patience.restart(arrival);
        member.receive(bytes);
        return member.read();
      },
      onEnd: (code) => {
        if (member.ended) return;
        if (code === CODE_LATER) slot.owedSince = Infinity;
        stream.abandon();
        member.detach();
        this.#onFailed(slot);
      },
      onSendChanged: () => this.machine.wake(),
    });
    [slot.stream, slot.backoff.nextTry] = [stream, now];
    stream.write(member.attach(++this.machine.lastJoin));
    member.setSilent(this.pulse.isSilent);
    this.pulse.onSent(now);
  }

  #pollRequests(now: number): number {
    const { requests } = this.machine;
    for (const [request, slot] of this.#requests) {
      if (requests.has(request)) continue;
      slot.stream?.abandon();
      this.#requests.delete(request);
    }
    for (const request of requests) {
      if (this.#requests.size >= REQUESTS_UNDER_WAY_MAX) break;
      if (!this.#requests.has(request)) this.#requests.set(request, { stream: undefined, backoff: new Backoff() });
    }
    let deadline = Infinity;
    for (const [request, slot] of this.#requests) {
      if (slot.stream) continue;
      if (now < slot.backoff.nextTry) {
        deadline = Math.min(deadline, slot.backoff.nextTry);
        continue;
      }
      slot.backoff.nextTry = now;
      slot.stream = this.#exchange(
        request.bytes,
        (frame) => {
          requests.delete(request);
          request.outcome ??= frame.kind === "answer" ? frame.data : endOf(frame);
        },
        () => this.#onFailed(slot),
      );
    }
    return deadline;
  }

  /** It is left only if it owes an answer, and has given none in any room. A silent one is left only for a better. */
  #leaveIfStalled(now: number): number {
    const { machine } = this;
    const owed = Array.from(this.#rooms.values(), (slot) => slot.owedSince);
    const owedSince = Math.min(this.login === "passed" ? Infinity : this.#began, ...owed);
    if (owedSince === Infinity) {
      [machine.stalls, this.#servedAt] = [0, Math.min(this.#servedAt, now)];
      return Infinity;
    }
    if (this.pulse.isSilent) this.#patience.restart(now);
    const span = machine.config.patience * 2 ** Math.min(machine.stalls, STALL_DOUBLINGS_MAX);
    const step = this.#patience.poll(now, owedSince, span);
    if (step === "probe") this.pulse.probeBy(now);
    if (step !== "leave") return this.#patience.deadline;
    machine.stalls += 1;
    const isOurs = this.login === "awaitsToken";
    machine.drop(isOurs ? "the token did not come in time" : "it left a login, a join or a message unanswered");
    return Infinity;
  }
}

/** A page cannot see when its bytes leave. This allows for 128 KB in the browser, at 16 KB/s. */
function timeToLeave(bytes: number): number {
  return Math.min(Math.floor(bytes / 16_000), 8) * 1000;
}

function endOf(frame: Down): End {
  return frame.kind === "end"
    ? { cause: frame.cause, reason: frame.reason }
    : { cause: "broken", reason: "a frame is out of place" };
}
