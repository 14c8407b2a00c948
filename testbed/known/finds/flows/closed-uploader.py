#!/usr/bin/env python3
"""A few connections' unread bytes must not keep every other network's phones out.

One host sends 120 files of 30 KB on each of four connections and closes them, to a server that takes a second for each file.
The budget is 16 MiB. The control's host leaves the same bytes there, and stays connected.
"""

import time

from lab import CONTROL, Process, leave

server = Process("store", budget_mib=16, file_ms=1000).need("ready")
Process("files", **{"from": "127.0.1.1:0"}, connections=4, files=120, stays=CONTROL).need("delivered", 60)
time.sleep(1)
held = server.held()[-1][1] >> 20
newcomers = Process("dials", **{"from": "127.9.9.1:0"}, count=16).need("done", 60)
refused = newcomers.said("refused")
print(refused[:1], server.lines[-1])
leave(
    int(bool(refused)),
    f"{len(refused)} of 16 dials from another network refused in 8 s, with {held} MiB held for one host",
)
