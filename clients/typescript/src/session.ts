import { Browser } from "./browser.js";
import { type Abortable, copyOf, type Data, integer, limitedCopyOf, settings, until } from "./calls.js";
import { Room } from "./room.js";
import { EndedError, FullError, UndeliveredError } from "./rules/errors.js";
import type { Bytes, End, Start } from "./rules/events.js";
import type { Host } from "./rules/host.js";
import { type Failure, Machine, type Pending, SESSION_DEFAULTS, type SessionConfig } from "./rules/machine.js";
import { Member, ROOM_DEFAULTS, type RoomConfig } from "./rules/member.js";
import { opening } from "./rules/wire.js";

export interface SessionOptions extends Partial<SessionConfig> {
  /** The gateways' `https:` URLs, in the order in which to try them. A balancer's is enough. */
  urls: string | URL | readonly (string | URL)[];
  /**
   * What the server's login gets. A function is called on each new connection, and again later if it fails.
   * A login that the server denies ends the session, so give a token that is still valid.
   */
  token: Data | (() => Data | Promise<Data>);
  /** For each `WebTransport`, such as `serverCertificateHashes`. */
  transport?: WebTransportOptions;
  /** The defaults of its rooms. */
  room?: Partial<RoomConfig>;
}

export interface JoinOptions extends Partial<RoomConfig> {
  /** Where to hear from. `"now"` by default. */
  from?: Start | undefined;
}

/** A player's side of rooms. It dials, logs in and joins again by itself, until it is closed or the server turns it away. */
export class Session {
  /** Resolves once the session has ended, for whatever cause. It never rejects. */
  readonly ended: Promise<End>;
  readonly #machine: Machine;
  readonly #roomDefaults: RoomConfig;

  /** `host` replaces the browser in this package's tests, and may change in any release. */
  constructor({ urls, token, transport = {}, room = {}, ...config }: SessionOptions, host?: Host) {
    if (!host && typeof WebTransport === "undefined") {
      throw new TypeError(
        "there is no WebTransport here: it needs a browser that has it, and a page from https: or localhost",
      );
    }
    const fixed = typeof token === "function" ? token : limitedCopyOf(token, "token");
    const nextToken = async () => (typeof fixed === "function" ? copyOf(await fixed(), "token") : fixed);
    const [instance = 0n] = crypto.getRandomValues(new BigUint64Array(1));
    this.#roomDefaults = settings(ROOM_DEFAULTS, room);
    const limits = settings(SESSION_DEFAULTS, config);
    this.#machine = new Machine(host ?? new Browser(transport), gateways(urls), instance, nextToken, limits);
    this.ended = until(this.#machine, undefined, () => this.#machine.end);
  }

  /** Random for each session. With the player and a number, it makes a request's ID on the server. */
  get instance(): bigint {
    return this.#machine.instance;
  }

  /** The latest trouble since the last login, to show while the session is away. */
  get lastFailure(): Failure | undefined {
    return this.#machine.lastFailure;
  }

  /**
   * Resolves once the session is logged in, to the connection in use. Nothing else needs to wait for this.
   * Its datagrams and further streams are yours, and do not resume.
   */
  connection({ signal }: Abortable = {}): Promise<WebTransport> {
    return until(this.#machine, signal, () => {
      const { end, carrier } = this.#machine;
      if (end) throw new EndedError(end);
      return carrier?.login === "passed" && !carrier.pulse.isSilent ? carrier.link.transport : undefined;
    });
  }

  /** Joins a room. If that is refused, here or by the server, its only event is `ended`. */
  join(room: bigint | number, { from = "now", ...config }: JoinOptions = {}): Room {
    const member = new Member(integer(room, "a room", 0n, 64n), start(from), settings(this.#roomDefaults, config));
    this.#machine.add(member);
    return new Room(this.#machine, member);
  }

  /**
   * Sends a request on each new connection until it is answered, so **the server can run it more than once**, under one ID.
   * It has no deadline but the signal's. After an abort or an `EndedError`, an earlier try may have run.
   */
  async request(data: Data, { signal }: Abortable = {}): Promise<Bytes> {
    const machine = this.#machine;
    const body = limitedCopyOf(data, "request");
    signal?.throwIfAborted();
    if (machine.refusal) throw new EndedError(machine.refusal);
    const { requestsMax } = machine.config;
    if (machine.requests.size >= requestsMax) throw new FullError(`${requestsMax} requests are open already`);
    const request: Pending = { bytes: opening({ kind: "request", number: ++machine.lastRequest, data: body }) };
    machine.requests.add(request);
    machine.wake();
    try {
      const outcome = await until(machine, signal, () => request.outcome);
      if (outcome instanceof Uint8Array) return outcome;
      throw new EndedError(outcome);
    } finally {
      if (machine.requests.delete(request)) machine.wake();
    }
  }

  /**
   * Leaves every room, and waits for all fates and answers, for up to `closeTimeout`. It rejects with an `UndeliveredError`
   * if any message of the session's life has an unknown fate, or had to be given up unsent.
   */
  async close(): Promise<void> {
    this.#machine.beginClose();
    const end = await this.ended;
    const { unknown, unsent } = this.#machine;
    if (unknown + unsent > 0) throw new UndeliveredError(unknown, unsent, end);
  }

  /** Ends the session now. Undecided messages become `unknown` or `expired`, and `close` then says how many. */
  abort(): void {
    this.#machine.finish();
  }
}

function gateways(urls: SessionOptions["urls"]): string[] {
  const list = [urls].flat().map((url) => new URL(url));
  if (list.length === 0) throw new TypeError("a session needs at least one URL");
  const bad = list.find((url) => url.protocol !== "https:" || url.href.includes("#"));
  if (bad) throw new TypeError(`a gateway's URL begins with https: and has no fragment, unlike ${bad.href}`);
  return list.map((url) => url.href);
}

function start(from: Start): Start {
  if (from === "now" || from === "oldest") return from;
  if (typeof from !== "object") throw new TypeError('a room is heard from "now", "oldest" or a position');
  return { epoch: integer(from.epoch, "an epoch", 1n, 64n), index: integer(from.index, "an index", 0n, 62n) };
}
