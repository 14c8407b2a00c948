"""A gateway is drained while Chromium has sessions that await `closed`."""

import subprocess
import time

from lab import MOORLINE, Relay

PAGE = """
const number = (value, size) => Array.from({ length: size }, (_, at) => Math.floor(value / 256 ** (size - 1 - at)) % 256);
const sessions = await Promise.all([0, 1, 2, 3].map(async () => {
  const session = await connect(site.port, "/harbor");
  const open = async (letter, ...fields) => {
    const stream = await session.createBidirectionalStream();
    await stream.writable.getWriter().write(Uint8Array.of(letter.charCodeAt(0), ...fields.flat()));
    held.push(stream);
    return stream.readable;
  };
  if (site.ticks) readAll(await open("T", number(50, 4), number(32, 2))).catch(() => {});
  for (let count = 0; count < site.unread; count++) await open("D", number(20e6, 8));
  return session;
}));
await sleep(4000);
await ask("drain");
return Promise.all(sessions.map((session) => within(40000, session.end)));
"""


def play(lab, round_trip=0.0, ticks=False, unread=0):
    flags = ["gateway", "--webtransport", "--workers", "1", "--no-pin", "--no-restart-hints", "--drain-timeout", "5s"]
    gateway = subprocess.Popen([MOORLINE, *flags], cwd=lab.folder, stderr=subprocess.DEVNULL)
    lab.stack.callback(gateway.kill)
    time.sleep(1)
    site = {"port": Relay(4433, round_trip / 2).port if round_trip else 4433, "ticks": ticks, "unread": unread}
    ends = lab.page(PAGE, site, {"drain": lambda _: gateway.terminate()})
    others = [it for it in ends if not it.startswith("0 ")]
    return bool(others), f"{len(others)} of {len(ends)} pages did not get the drain's code {sorted(set(others))}"
