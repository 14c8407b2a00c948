#!/usr/bin/env python3
"""Sessions list two lone gateways. The first pauses for 3 s, so they go to the standby, whose drain sends them back.

In the control the first is restarted meanwhile, and so has forgotten them.
"""

import time

from lab import CONTROL, phone, server, verdict

first, standby = server("127.0.0.1:4431"), server("127.0.0.1:4432")
ada, bo = (phone(name, "127.0.0.1:4431,127.0.0.1:4432") for name in ("ada", "bo"))
for player in (ada, bo):
    player.join("r", 1)
    player.do("say r hello", "decided r")
    player.need("decided")
first.pause()
for player in (ada, bo):
    player.do("say r anybody?")
for player in (ada, bo):
    player.need("gap")
time.sleep(1)
if CONTROL:
    first.kill()
    first = server(first.address)
else:
    first.wake()
time.sleep(1)
standby.do("drain")
standby.need("stopped", 15)
time.sleep(4)
ada.do("say r back")
is_heard, ends = bo.wait("message", 5, m="back"), [it["end"] for it in ada.all("ended") + bo.all("ended")]
verdict(
    0 if is_heard and not ends else 1,
    f"{len(ends)} of 2 members ended, and a later message was heard: {bool(is_heard)} {ends[:1]}",
)
