// What the calls of a session and of a room share: checking arguments, and waiting.

import { TooLongError } from "./rules/errors.js";
import type { Bytes } from "./rules/events.js";
import type { Machine } from "./rules/machine.js";
import { MESSAGE_MAX } from "./rules/wire.js";

/** Text, which is sent as UTF-8, or bytes, which are copied at the call. */
export type Data = string | ArrayBuffer | ArrayBufferView;

export interface Abortable {
  /** Ends the wait, which then rejects with the signal's reason. */
  signal?: AbortSignal | undefined;
}

const encoder = new TextEncoder();

export function copyOf(data: Data, what: string): Bytes {
  if (typeof data === "string") return encoder.encode(data);
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength).slice();
  if (data instanceof ArrayBuffer) return new Uint8Array(data.slice(0));
  throw new TypeError(`a ${what} is a string, an ArrayBuffer or a view of one`);
}

export function limitedCopyOf(data: Data, what: string): Bytes {
  const bytes = copyOf(data, what);
  if (bytes.length > MESSAGE_MAX) throw new TooLongError(what, bytes.length);
  return bytes;
}

/** A number past 2^53 may have been rounded already, so it is refused. */
export function integer(value: bigint | number, what: string, least: bigint, bits: bigint): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new TypeError(`${what} is a bigint, or a whole number below 2^53`);
  }
  if (value < least || value >= 1n << bits) throw new RangeError(`${what} is from ${least} to 2^${bits} - 1`);
  return BigInt(value);
}

/** The defaults, with those that `given` has in their place. */
export function settings<Config extends Record<keyof Config, number>>(
  defaults: Config,
  given: Partial<Config>,
): Config {
  const config = { ...defaults };
  for (const key of Object.keys(defaults) as (keyof Config & string)[]) {
    const value = given[key] ?? defaults[key];
    if (typeof value !== "number" || !(value >= 0)) throw new RangeError(`${key} is a number that is not negative`);
    config[key] = value;
  }
  return config;
}

/** Calls `check` now and after each change, until it gives a value or throws. An abort never loses that value. */
export function until<Value>(machine: Machine, signal: AbortSignal | undefined, check: () => Value | undefined) {
  return new Promise<Value>((resolve, reject) => {
    const isOver = () => {
      try {
        signal?.throwIfAborted();
        const value = check();
        if (value === undefined) return false;
        resolve(value);
      } catch (error) {
        reject(error); // eslint-disable-line @typescript-eslint/prefer-promise-reject-errors -- a signal's reason
      }
      return true;
    };
    const waiter = () => {
      if (!isOver()) return;
      machine.waiters.delete(waiter);
      signal?.removeEventListener("abort", waiter);
    };
    if (isOver()) return;
    machine.waiters.add(waiter);
    signal?.addEventListener("abort", waiter);
  });
}
