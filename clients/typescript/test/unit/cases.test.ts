// The cases that every client passes. crates/moorline-rooms/cases/README.md explains the file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Member, ROOM_DEFAULTS } from "../../dist/rules/member.js";
import { type Assembler, Broken, gatewayFrames, Writer } from "../../dist/rules/wire.js";
import { bytes, describeDown, describeEvents, describeUp, phoneFrames, writeDown } from "./gateway-wire.js";

interface Step {
  do?: "open" | "reset" | "hurry" | "leave";
  publish?: string;
  lifetime_ms?: number;
  wait_ms?: number;
  stream_has_expired?: boolean;
  gateway_sends?: string;
  phone_sends?: string;
  events?: string[];
  unsent?: number;
}
type Frames = { hex: string; is?: string }[];
type Cases = Record<`${"" | "broken_"}${"phone" | "gateway"}_frames`, Frames> & {
  exchanges: { name: string; from: string; steps: Step[] }[];
};

const file = new URL("../../../../crates/moorline-rooms/cases/rooms-1.json", import.meta.url);
const cases = JSON.parse(readFileSync(file, "utf8")) as Cases;
assert(cases.exchanges.length > 0);
const unhex = (hex: string) => Uint8Array.from(Buffer.from(hex.replaceAll(" ", ""), "hex"));

function checkFrames<Frame>(
  side: "phone" | "gateway",
  assembler: () => Assembler<Frame>,
  write: (frame: Frame) => Uint8Array,
  describe: (frame: Frame) => string,
) {
  const [good, broken] = [cases[`${side}_frames`], cases[`broken_${side}_frames`]];
  assert(good.length > 0 && broken.length > 0);
  for (const { hex, is } of good) {
    const whole = unhex(hex);
    for (let cut = 0; cut < whole.length; cut++) {
      const input = assembler();
      input.push(whole.subarray(0, cut));
      assert.equal(input.next(), undefined);
      input.push(whole.subarray(cut));
      const frame = input.next();
      assert(frame, hex);
      assert.deepEqual([describe(frame), write(frame), input.next()], [is, whole, undefined]);
    }
  }
  for (const { hex } of broken) {
    const input = assembler();
    input.push(unhex(hex));
    assert.throws(() => input.next(), Broken, hex);
  }
}

test("a phone's frames", () => checkFrames("phone", phoneFrames, (up) => new Writer().put(up).take(), describeUp));
test("a gateway's frames", () => checkFrames("gateway", gatewayFrames, writeDown, describeDown));

function play(from: string, steps: Step[], pieceLength: number) {
  const [epoch = "", index = ""] = from.split(":");
  const start = from === "now" || from === "oldest" ? from : { epoch: BigInt(epoch), index: BigInt(index) };
  const member = new Member(7n, start, ROOM_DEFAULTS);
  let [now, attempts] = [1, 0];
  let opening: Uint8Array | undefined;
  for (const step of steps) {
    const place = JSON.stringify(step);
    if (step.do === "open") opening = member.attach(++attempts);
    else if (step.do === "reset") member.detach();
    else if (step.do === "hurry") member.hurry();
    else if (step.do === "leave") member.leave();
    else if (step.publish !== undefined)
      assert.notEqual(member.publish(now, bytes(step.publish), step.lifetime_ms), undefined);
    else if (step.wait_ms !== undefined) now += step.wait_ms;
    else if (step.stream_has_expired !== undefined)
      assert.equal(member.streamExpires <= now, step.stream_has_expired, place);
    else if (step.gateway_sends !== undefined) {
      const sent = unhex(step.gateway_sends);
      for (let at = 0; at < sent.length; at += pieceLength) {
        member.receive(sent.subarray(at, at + pieceLength));
        assert(member.read(), place);
      }
    } else if (step.phone_sends !== undefined) {
      assert.deepEqual(opening ?? member.output(now) ?? new Uint8Array(), unhex(step.phone_sends), place);
      assert(member.outputAt > now, place);
      opening = undefined;
    } else {
      assert.deepEqual(
        describeEvents(() => member.nextEvent()),
        step.events,
        place,
      );
      if (step.unsent !== undefined) assert.equal(member.unsent, step.unsent, place);
    }
  }
}

for (const { name, from, steps } of cases.exchanges) {
  test(name, () => {
    for (const pieceLength of [Infinity, 1, 3]) play(from, steps, pieceLength);
  });
}

test("two names that are not UTF-8 stay apart, and a byte order mark stays in a name", () => {
  const input = gatewayFrames();
  input.push(unhex("15ff 15fe 35efbfbd 4045efbbbf41 1541"));
  const names = Array.from({ length: 5 }, () => JSON.stringify(input.next()));
  assert.equal(new Set(names).size, 5);
});
