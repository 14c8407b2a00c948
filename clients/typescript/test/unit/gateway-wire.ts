// A gateway's half of the wire, which the package has no use for, and the words in which the shared cases describe frames.

import type { RoomEvent } from "../../dist/index.js";
import { Assembler, Broken, type Down, type Fields, MESSAGE_MAX, text } from "../../dist/rules/wire.js";
import { u64, type Up, varint, VERSION, Writer } from "../../dist/rules/wire.js";

export const bytes = (words: string) => new TextEncoder().encode(words);

function parseUp(kind: number, body: Fields): Up {
  if (kind === 0) {
    const version = Number(body.varint());
    return version === VERSION
      ? { kind: "hello", instance: body.u64(), token: body.rest() }
      : { kind: "otherVersion", version };
  }
  if (kind === 1) {
    const [room, attempt, first, start] = [body.u64(), body.varint(), body.u8(), body.u8()];
    const from = start === 2 ? body.position() : (["now", "oldest"] as const)[start];
    if (from && first <= 1) return { kind: "join", room, attempt, isFirst: first === 1, from };
  }
  if (kind === 2) return { kind: "publish", data: body.rest() };
  if (kind === 3) {
    const lifetime = Number(body.varint());
    if (lifetime < 2 ** 32) return { kind: "brief", lifetime, data: body.rest() };
  }
  if (kind === 4 || kind === 5) return { kind: kind === 4 ? "ask" : "leave" };
  if (kind === 6) return { kind: "request", number: Number(body.varint()), data: body.rest() };
  throw new Broken("malformed");
}

export const phoneFrames = () => new Assembler(MESSAGE_MAX + 16, parseUp);

export function writeDown(down: Down): Uint8Array {
  const name = (player: string) => [bytes(player).length, ...bytes(player)];
  const frame = (kind: number, head?: number[], tail?: Uint8Array) => new Writer().frame(kind, head, tail).take();
  switch (down.kind) {
    case "welcome":
    case "skip": {
      const numbers = [down.position.index, down.seat, down.count, down.lastRefused].flatMap(varint);
      return frame(down.kind === "skip" ? 11 : 1, [
        ...u64(down.position.epoch),
        ...numbers,
        ...down.players.flatMap(name),
      ]);
    }
    case "message":
      return frame(2, name(down.from), down.data);
    case "joined":
    case "left":
      return frame(down.kind === "joined" ? 5 : 6, [], bytes(down.player));
    case "end":
      return frame(
        9,
        [["left", "denied", "replaced", "kicked", "full", "version"].indexOf(down.cause)],
        bytes(down.reason),
      );
    case "answer":
      return frame(10, [], down.data);
    default:
      return frame({ hello: 0, own: 3, refused: 4, nothing: 7, stale: 8 }[down.kind]);
  }
}

export function describeUp(up: Up): string {
  switch (up.kind) {
    case "hello":
      return `hello instance=${up.instance} token=${text(up.token)}`;
    case "otherVersion":
      return `hello version=${up.version}`;
    case "join": {
      const from = typeof up.from === "string" ? up.from : `${up.from.epoch}:${up.from.index}`;
      return `join room=${up.room} attempt=${up.attempt} first=${Number(up.isFirst)} from=${from}`;
    }
    case "publish":
      return `publish ${text(up.data)}`;
    case "brief":
      return `brief ms=${up.lifetime} ${text(up.data)}`;
    case "request":
      return `request number=${up.number} ${text(up.data)}`;
    default:
      return up.kind;
  }
}

export function describeDown(down: Down): string {
  switch (down.kind) {
    case "welcome":
    case "skip": {
      const { kind, position, seat, count, lastRefused, players } = down;
      return `${kind} at=${position.epoch}:${position.index} seat=${seat} count=${count} last_refused=${lastRefused} players=${players.join()}`;
    }
    case "message":
      return `message from=${down.from} ${text(down.data)}`;
    case "joined":
    case "left":
      return `${down.kind} ${down.player}`;
    case "end":
      return `end ${down.cause} reason=${down.reason}`;
    case "answer":
      return `answer ${text(down.data)}`;
    default:
      return down.kind;
  }
}

function describeEvent(event: RoomEvent): string {
  switch (event.type) {
    case "entered":
      return `entered ${event.players.join()}`;
    case "message":
      return `message ${event.from} ${text(event.data)}`;
    case "joined":
    case "left":
      return `${event.type} ${event.player}`;
    case "fate":
      return `fate ${event.ticket} ${event.fate}`;
    case "gap":
      return `gap ${event.cause.replace("-", "_")} ${event.players.join()}`;
    case "ended":
      return `ended ${event.cause}`;
    default:
      return event.type;
  }
}

export function describeEvents(next: () => RoomEvent | undefined): string[] {
  const events = [];
  for (let event; (event = next());) events.push(describeEvent(event));
  return events;
}
