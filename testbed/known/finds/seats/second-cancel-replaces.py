#!/usr/bin/env python3
"""The player is in a room on a tablet. With no signal its phone joins that room and leaves it again, in two tunnels. The control does so in one."""

import time

from lab import CONTROL, cut, heal, phone, server, verdict

gateway, first, tablet, bo = server(), phone("ada"), phone("ada"), phone("bo")
bo.join("r", 1)
tablet.join("r", 1)
first.join("chat", 2)
for tunnel in (1, 2):
    cut(first)
    first.do("say chat hello")
    first.need("away", nth=tunnel, h="chat")
    if tunnel == 2 or not CONTROL:
        first.do(f"join r{tunnel} 1")
        time.sleep(0.3)
        first.do(f"leave r{tunnel}")
    time.sleep(0.5)
    heal()
    first.need("back", 20, nth=tunnel, h="chat")
    time.sleep(2)
    print(f"after tunnel {tunnel}:", [it["end"] for it in tablet.all("ended")])
ends = [it["end"] for it in tablet.all("ended")]
verdict(1 if ends else 0, f"the tablet's room ended: {ends}; the room heard the player leave: {bool(bo.all('left'))}")
