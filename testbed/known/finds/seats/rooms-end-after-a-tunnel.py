#!/usr/bin/env python3
"""A phone in 40 rooms, with default limits, has used brief messages and passes a tunnel of 2.5 s. The control has no brief message."""

import time

from lab import CONTROL, cut, heal, phone, server, verdict

ROOMS = range(40)
gateway, ada, bo = server(), phone("ada"), phone("bo")
for room in ROOMS:
    ada.join(f"r{room}", room)
    bo.join(f"r{room}", room)
for tunnel in range(3):
    ada.do(*(f"say r{room} position" if CONTROL else f"brief r{room} position 200" for room in ROOMS))
    time.sleep(0.5)
    cut(ada)
    ada.do(*(f"say r{room} chat{tunnel}" for room in ROOMS))
    time.sleep(2.5)
    heal()
    bo.wait("message", 8, nth=len(ROOMS), m=f"chat{tunnel}")
    heard, ended = len(bo.all("message", m=f"chat{tunnel}")), ada.all("ended")
    if ended:
        unknown = len(ada.all("fate", fate="Unknown"))
        verdict(
            1,
            f"{len(ended)} of 40 rooms ended as {ended[0]['end']}; {heard} of 40 messages were heard, {unknown} fates unknown",
        )
    if heard < len(ROOMS):
        verdict(2, f"cannot judge: only {heard} messages were heard, and no room ended")
    time.sleep(4)
verdict(0, "all 40 rooms resumed after each of 3 tunnels")
