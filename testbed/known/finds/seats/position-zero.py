#!/usr/bin/env python3
"""A phone and a game server join from a stored position whose epoch is 0. The control's epoch is 1, which is no room's either."""

import time

from lab import CONTROL, phone, server, verdict

position = "1:0" if CONTROL else "0:0"
gateway, ada = server(), phone("ada")
ada.join("other", 2)
ada.do(f"join r 1 {position}")
gateway.do(f"join r 1 {position}")
time.sleep(2)
harmed = [it["end"] for it in ada.all("ended", h="other")]
with open(gateway.log) as log:
    has_panicked = "panicked" in log.read()
verdict(
    1 if harmed or has_panicked else 0,
    f"the game server's task panicked: {has_panicked}; the phone's other room ended: {harmed}",
)
