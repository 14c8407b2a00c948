#!/usr/bin/env python3
"""A server allows one room. In a tunnel the player leaves its room and joins the next. The control waits for the old room's end."""

import time

from lab import CONTROL, cut, heal, phone, server, verdict

gateway, ada = server(rooms=1), phone("ada")
ada.join("r0", 0, "now", "silence_ms=500")
full = 0
for room in range(1, 6):
    old, new = f"r{room - 1}", f"r{room}"
    cut(ada)
    ada.do(f"flood {old} bye 20 1000 0")
    ada.need("away", h=old)
    time.sleep(0.7)
    ada.do(f"leave {old}")
    if CONTROL:
        heal()
        ada.need("ended", 20, h=old)
    ada.do(f"join {new} {room} now silence_ms=500")
    time.sleep(0.2)
    heal()
    ada.need("ended", 20, h=old)
    if not ada.wait("entered", 3, h=new):
        print(ada.need("ended", h=new))
        full += 1
        ada.join(new, room, "now", "silence_ms=500")
verdict(int(full > 0), f"after leaving its only room, the next was Full {full} times of 5")
