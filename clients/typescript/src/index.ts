export type { Abortable, Data } from "./calls.js";
export type { PublishOptions, Room } from "./room.js";
export { EndedError, FullError, RoomsError, TooLongError, UndeliveredError } from "./rules/errors.js";
export type { Bytes, End, EndCause, Fate, GapCause, Position, RoomEvent, Start } from "./rules/events.js";
export type { Failure, SessionConfig } from "./rules/machine.js";
export type { RoomConfig } from "./rules/member.js";
export { MESSAGE_MAX, text } from "./rules/wire.js";
export { type JoinOptions, Session, type SessionOptions } from "./session.js";
