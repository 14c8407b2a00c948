// The frames of crates/moorline-rooms/PROTOCOL.md: a phone's are written here, and a gateway's are read.

import type { Bytes, EndCause, Position, Start } from "./events.js";

export const VERSION = 1;
/** The version of a HELLO that only asks whether the gateway is alive, and whether it drains. */
export const PROBE = 0;
export const MARK: Bytes = Uint8Array.of(0xf7, 0x72, 0x6f, 0x6d);
/** The longest message, request or token, in bytes. */
export const MESSAGE_MAX = 65_536;
export const INDEX_LIMIT = 1n << 62n;
/** The low bits of an attempt, which count one membership's JOINs from 0. */
export const TRY_BITS = 32n;
export const CODE_AGAIN = 0;
export const CODE_BROKEN = 2;
/** The code of a reset that means "ask again later". It is an answer. */
export const CODE_LATER = 4;
/** A close with this reason means "dial again", whatever its code. */
export const DRAIN_REASON = "the server is draining";
const PLAYER_MAX = 255;
const BODY_MAX = 1 << 20;
const CAUSES = ["left", "denied", "replaced", "kicked", "full", "version"] as const;

export type Up =
  | { kind: "hello"; instance: bigint; token: Bytes }
  | { kind: "otherVersion"; version: number }
  | { kind: "join"; room: bigint; attempt: bigint; isFirst: boolean; from: Start }
  | { kind: "publish"; data: Bytes }
  | { kind: "brief"; lifetime: number; data: Bytes }
  | { kind: "ask" | "leave" }
  | { kind: "request"; number: number; data: Bytes };

export interface Welcome {
  kind: "welcome" | "skip";
  position: Position;
  seat: bigint;
  count: bigint;
  lastRefused: bigint;
  players: string[];
}

export type Down =
  | Welcome
  | { kind: "message"; from: string; data: Bytes }
  | { kind: "joined" | "left"; player: string }
  | { kind: "end"; cause: EndCause; reason: string }
  | { kind: "answer"; data: Bytes }
  | { kind: "hello" | "own" | "refused" | "nothing" | "stale" };

/** The gateway has broken the protocol. */
export class Broken extends Error {}

export function varint(value: number | bigint): number[] {
  if (value < 0x40) return [Number(value)];
  if (value < 0x4000) return [0x40 | (Number(value) >> 8), Number(value) & 0xff];
  return value < 0x4000_0000 ? u64(BigInt(value) | (2n << 30n)).slice(4) : u64(BigInt(value) | (3n << 62n));
}

export function u64(value: bigint): number[] {
  return [56n, 48n, 40n, 32n, 24n, 16n, 8n, 0n].map((shift) => Number((value >> shift) & 0xffn));
}

/** Frames that are joined into one array only when they are taken. */
export class Writer {
  #parts: ArrayLike<number>[] = [];
  length = 0;

  raw(part: ArrayLike<number>): this {
    this.#parts.push(part);
    this.length += part.length;
    return this;
  }

  frame(kind: number, head: number[] = [], tail: ArrayLike<number> = []): this {
    return this.raw(varint((head.length + tail.length) * 16 + kind).concat(head)).raw(tail);
  }

  put(up: Up): this {
    switch (up.kind) {
      case "hello":
        return this.frame(0, [VERSION, ...u64(up.instance)], up.token);
      case "otherVersion":
        return this.frame(0, varint(up.version));
      case "join": {
        const { from } = up;
        const start = from === "now" ? [0] : from === "oldest" ? [1] : [2, ...u64(from.epoch), ...varint(from.index)];
        return this.frame(1, [...u64(up.room), ...varint(up.attempt), Number(up.isFirst), ...start]);
      }
      case "publish":
        return this.frame(2, [], up.data);
      case "brief":
        return this.frame(3, varint(up.lifetime), up.data);
      case "ask":
        return this.frame(4);
      case "leave":
        return this.frame(5);
      case "request":
        return this.frame(6, varint(up.number), up.data);
    }
  }

  take(): Bytes {
    const bytes = new Uint8Array(this.length);
    let at = 0;
    for (const part of this.#parts) {
      bytes.set(part, at);
      at += part.length;
    }
    this.#parts = [];
    this.length = 0;
    return bytes;
  }
}

/** The beginning of a stream. */
export function opening(first: Up): Bytes {
  return new Writer().raw(MARK).put(first).take();
}

const lossy = new TextDecoder("utf-8", { ignoreBOM: true });
const strict = new TextDecoder("utf-8", { ignoreBOM: true, fatal: true });

/** Reads bytes as UTF-8, with U+FFFD for whatever is not. */
export function text(data: Uint8Array): string {
  return lossy.decode(data);
}

/** Two names never give one string, or a player could pass for another. UTF-8 cannot give a lone surrogate. */
function name(bytes: Uint8Array): string {
  if (bytes.length > PLAYER_MAX) throw malformed();
  try {
    return strict.decode(bytes);
  } catch {
    return String.fromCharCode(...Array.from(bytes, (byte) => (byte < 0x80 ? byte : 0xdc00 + byte)));
  }
}

function malformed(): Broken {
  return new Broken("a frame is malformed, or of an unknown kind");
}

/** The fields of one frame's body. */
export class Fields {
  constructor(
    private readonly source: Uint8Array,
    private at: number,
    private readonly end: number,
  ) {}

  get isEmpty(): boolean {
    return this.at === this.end;
  }

  u8(): number {
    const byte = this.source[this.at];
    if (byte === undefined || this.isEmpty) throw malformed();
    this.at += 1;
    return byte;
  }

  u64(): bigint {
    return this.#number(0, 8);
  }

  varint(): bigint {
    const first = this.u8();
    return this.#number(first & 0x3f, (1 << (first >> 6)) - 1);
  }

  position(): Position {
    const epoch = this.u64();
    if (epoch === 0n) throw malformed();
    return { epoch, index: this.varint() };
  }

  bytes(length = this.end - this.at): Uint8Array {
    if (length > this.end - this.at) throw malformed();
    return this.source.subarray(this.at, (this.at += length));
  }

  /** A copy, so that a short message does not keep all that came with it. */
  rest(): Bytes {
    return this.source.slice(this.at, (this.at = this.end));
  }

  #number(first: number, more: number): bigint {
    return this.bytes(more).reduce((sum, byte) => (sum << 8n) | BigInt(byte), BigInt(first));
  }
}

function parse(kind: number, body: Fields): Down {
  switch (kind) {
    case 0:
      return { kind: "hello" };
    case 1:
    case 11: {
      const [position, seat, count, lastRefused] = [body.position(), body.varint(), body.varint(), body.varint()];
      const players = [];
      while (!body.isEmpty) players.push(name(body.bytes(body.u8())));
      return { kind: kind === 1 ? "welcome" : "skip", position, seat, count, lastRefused, players };
    }
    case 2:
      return { kind: "message", from: name(body.bytes(body.u8())), data: body.rest() };
    case 3:
      return { kind: "own" };
    case 4:
      return { kind: "refused" };
    case 5:
    case 6:
      return { kind: kind === 5 ? "joined" : "left", player: name(body.bytes()) };
    case 7:
      return { kind: "nothing" };
    case 8:
      return { kind: "stale" };
    case 9: {
      const cause = CAUSES[body.u8()];
      if (cause === undefined) throw malformed();
      return { kind: "end", cause, reason: text(body.bytes()) };
    }
    case 10:
      return { kind: "answer", data: body.rest() };
    default:
      throw malformed();
  }
}

/** Frames that arrive in pieces. */
export class Assembler<Frame> {
  #bytes: Uint8Array = new Uint8Array();
  #at = 0;
  /** Later pieces wait here until the frame is whole, so that a long one is copied once. */
  readonly #later = new Writer();
  #missing = 0;

  constructor(
    private readonly bodyMax: number,
    private readonly parse: (kind: number, body: Fields) => Frame,
  ) {}

  push(piece: Uint8Array): void {
    if (this.#at === this.#bytes.length) {
      [this.#bytes, this.#at] = [piece, 0];
      return;
    }
    if (this.#later.length === 0) this.#later.raw(this.#bytes.subarray(this.#at));
    this.#later.raw(piece);
    this.#missing -= piece.length;
  }

  /** The next frame, if it is whole. Throws {@link Broken}. */
  next(): Frame | undefined {
    if (this.#missing > 0) return undefined;
    if (this.#later.length > 0) [this.#bytes, this.#at] = [this.#later.take(), 0];
    const bytes = this.#bytes;
    const first = bytes[this.#at];
    if (first === undefined) return undefined;
    const start = this.#at + (1 << (first >> 6));
    if (start > bytes.length) return undefined;
    let header = first & 0x3f;
    for (let at = this.#at + 1; at < start; at++) header = header * 256 + (bytes[at] ?? 0);
    if (header >= (this.bodyMax + 1) * 16) throw new Broken("a frame is too long");
    const end = start + (header >> 4);
    this.#missing = end - bytes.length;
    if (this.#missing > 0) return undefined;
    const body = new Fields(bytes, start, end);
    const frame = this.parse(header & 15, body);
    if (!body.isEmpty) throw malformed();
    this.#at = end;
    return frame;
  }
}

export function gatewayFrames(): Assembler<Down> {
  return new Assembler(BODY_MAX, parse);
}
