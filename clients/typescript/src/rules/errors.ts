import { END_CAUSES, type End } from "./events.js";
import { MESSAGE_MAX } from "./wire.js";

function describe({ cause, reason }: End): string {
  // A server's text must not begin a line, drive a terminal or reorder what is shown.
  const quoted = JSON.stringify(reason).replace(/[\p{C}\p{Zl}\p{Zp}]/gu, (char) => {
    return `\\u{${(char.codePointAt(0) ?? 0).toString(16)}}`;
  });
  return END_CAUSES[cause] + (reason ? `: ${quoted}` : "");
}

/** The base of this package's errors. A bad argument gives a `TypeError` or a `RangeError` instead. */
export class RoomsError extends Error {
  override name = "RoomsError";
}

/** A message, a request or a token is too long, and was not taken. */
export class TooLongError extends RoomsError {
  override name = "TooLongError";

  constructor(what: string, length: number) {
    super(`a ${what} is at most ${MESSAGE_MAX} bytes, and this one has ${length}`);
  }
}

/** A queue is full, so the message or request was not taken. */
export class FullError extends RoomsError {
  override name = "FullError";
}

/** The room or the session is over, or the server has turned a request down. */
export class EndedError extends RoomsError {
  override name = "EndedError";

  constructor(readonly end: End) {
    super(describe(end));
  }
}

/** The session has ended with messages whose fate is unknown, or that it had to give up unsent. */
export class UndeliveredError extends RoomsError {
  override name = "UndeliveredError";

  constructor(
    readonly unknown: number,
    readonly unsent: number,
    readonly end: End,
  ) {
    super(`${unknown} messages have an unknown fate and ${unsent} were not sent: ${describe(end)}`);
  }
}
