#!/usr/bin/env python3
"""A phone with no signal joins a room and leaves it again. The player enters on a tablet, and the phone's signal returns. The control never joins."""

import time

from lab import CONTROL, cut, heal, phone, server, verdict

gateway, first, bo = server(), phone("ada"), phone("bo")
bo.join("r", 1)
first.join("chat", 2)
cut(first)
first.do("say chat hello")
first.need("away")
if not CONTROL:
    first.do("join r 1", "leave r")
time.sleep(1)
tablet = phone("ada")
tablet.join("r", 1)
time.sleep(1)
heal()
first.need("back", 20)
time.sleep(2)
tablet.do("say r still-here")
is_heard, ends = bo.wait("message", 2, m="still-here"), [it["end"] for it in tablet.all("ended")]
verdict(
    0 if is_heard and not ends else 1,
    f"the tablet's room ended: {ends}; the room heard the player leave: {bool(bo.all('left'))}",
)
