#!/usr/bin/env python3
"""With default limits and no fault, a player in 40 rooms leaves them all and joins 40 others. The control waits for their ends."""

import time

from lab import CONTROL, phone, server, verdict

gateway, ada = server(), phone("ada")
for room in range(40):
    ada.join(f"a{room}", room)
ada.do(
    *[f"leave a{room}" for room in range(40)],
    *([] if CONTROL else [f"join b{room} {100 + room}" for room in range(40)]),
)
ada.need("ended", nth=40, end="Left")
if CONTROL:
    ada.do(*[f"join b{room} {100 + room}" for room in range(40)])
time.sleep(3)
full = [it["end"] for it in ada.all("ended") if it["h"][0] == "b"]
verdict(int(bool(full)), f"{len(full)} of 40 joins ended: {set(full)}")
