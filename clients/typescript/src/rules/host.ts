// All that the rules need of the world. No method calls back before it has returned.

import type { Bytes } from "./events.js";

export interface Host {
  /** Whole milliseconds. It never goes back, and counts a suspend. */
  now(): number;
  random(): number;
  /** Calls `then` once, after `delay` or later. The result cancels that. */
  after(delay: number, then: () => void): () => void;
  /** Calls `hint` whenever the network may have changed, or the page has been hidden or woken. The result cancels that. */
  watch(hint: () => void): () => void;
  dial(url: string, events: LinkEvents): Link;
}

export interface LinkEvents {
  onReady(): void;
  /** `code` is there if the gateway has closed it. */
  onClosed(reason: string, code?: number): void;
}

/** A connection, which tells nothing more once it is closed here. */
export interface Link {
  readonly transport?: WebTransport;
  /** A stream that cannot be opened ends with `CODE_LATER`, since the gateway was not asked. */
  open(events: StreamEvents): Stream;
  close(): void;
}

export interface StreamEvents {
  /** After false it reads nothing, not even its end, until `resume`. */
  onData(bytes: Uint8Array): boolean;
  /** The receiving half has ended. `code` is a reset's. */
  onEnd(code?: number): void;
  /** The state of the sending half has changed. */
  onSendChanged?(): void;
}

/** A bidirectional stream, which tells nothing more once it is released or abandoned. */
export interface Stream {
  readonly sending: "ready" | "busy" | "stopped";
  write(bytes: Bytes, isLast?: boolean): void;
  resume(): void;
  /** Its last frame has come, so the gateway is finishing its half. */
  release(): void;
  /** Resets and stops it, with code 0. */
  abandon(): void;
}
