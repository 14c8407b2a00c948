// What an application is told.

export type Bytes = Uint8Array<ArrayBuffer>;

/** A place in a room's order. */
export interface Position {
  /** Names the room's log, and is never 0. Another epoch's indexes have nothing to do with this one's. */
  readonly epoch: bigint;
  /** How many entries come before this place. */
  readonly index: bigint;
}

/** Where a member begins to hear: at its own join, at the oldest entry that the room has kept, or at a position. */
export type Start = "now" | "oldest" | Position;

/**
 * What became of one of the player's own messages.
 *
 * - `confirmed`: the room's log has it, once.
 * - `refused`: the server said no, and nobody hears it.
 * - `expired`: its lifetime passed or the room ended first, and nobody hears it.
 * - `unknown`: others may or may not have heard it, and nobody can say any more. It is not sent again.
 */
export type Fate = "confirmed" | "refused" | "expired" | "unknown";

/**
 * Why entries were missed.
 *
 * - `history-gone`: the room no longer keeps them.
 * - `log-lost`: the room has begun again.
 * - `unread`: the member was leaving with its inbox full, and the application took no event for 3 s.
 */
export type GapCause = "history-gone" | "log-lost" | "unread";

export const END_CAUSES = {
  left: "the player has left the room",
  closed: "the session was closed",
  denied: "the server said no",
  "login-denied": "the server refused the login",
  replaced: "the player has joined the room from elsewhere",
  kicked: "the server removed the player from the room",
  full: "a limit was reached",
  "already-joined": "the session is in this room already",
  version: "the server does not speak this version of the rooms protocol",
  broken: "the gateway broke the rooms protocol",
  disconnected: "no more gateways are dialled",
} as const;

export type EndCause = keyof typeof END_CAUSES;

/** Why a room, a request or a whole session has ended. */
export interface End {
  readonly cause: EndCause;
  /** It may be empty, and may be the server's text. */
  readonly reason: string;
}

/** Something that has happened in a room, or to its member. */
export type RoomEvent =
  /** The member is in, with these players. It comes once, ahead of anything that it hears. */
  | { readonly type: "entered"; readonly players: string[] }
  /** Another member's message. `from` is empty if the room does not name senders. */
  | { readonly type: "message"; readonly from: string; readonly data: Bytes }
  | { readonly type: "joined"; readonly player: string }
  | { readonly type: "left"; readonly player: string }
  /** Each of the member's own messages gets one. A confirmation comes at the message's place in the room's order. */
  | { readonly type: "fate"; readonly ticket: number; readonly fate: Fate; readonly data: Bytes }
  /** Another member's brief message was skipped, since its lifetime had passed. */
  | { readonly type: "stale" }
  /** The gateway is silent or gone. Go on publishing. */
  | { readonly type: "away" }
  | { readonly type: "back" }
  /** Entries were missed here, so fetch the room's state. `players` are present now, unless this member is leaving. */
  | { readonly type: "gap"; readonly cause: GapCause; readonly players: string[] }
  /** The last event, after every fate. */
  | ({ readonly type: "ended" } & End);
