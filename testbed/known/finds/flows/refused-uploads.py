#!/usr/bin/env python3
"""An upload that keeps moving must not be stopped while only two thirds of the memory budget are held.

Eight phones upload over a path of 120 ms with 2% loss, to a handler that takes everything. Then files that the application has
yet to read take 68% of the budget. In the control they take 55%, which slows bulk but refuses no packet.
"""

import time

from lab import CONTROL, Process, leave

BUDGET = 32 << 20
for attempt in range(3):
    port = 4433 + attempt
    server = Process("archive", port=port, budget_mib=BUDGET >> 20).need("ready")
    phones = Process("steady", port=port, phones=8, delay_ms=58, jitter_ms=4, loss=0.02).need("connected")
    time.sleep(5)
    files = Process("files", port=port, connections=6, files=93 if CONTROL else 115, stays=True).need("delivered")
    time.sleep(8)
    stopped, held = server.said("stopped"), max(it for _, it in server.held()) * 100 // BUDGET
    print(*stopped, *phones.said("failed"), sep="\n")
    if held >= 100:
        leave(2, f"cannot judge: {held}% of the budget was held")
    if stopped:
        moved = sorted(int(text.split()[1]) for _, text in stopped)
        leave(
            1,
            f"{len(stopped)} of 8 uploads stopped at {held}% of the budget; each had moved {moved[0]} to {moved[-1]} bytes in its last second",
        )
    for it in (server, phones, files):
        it.process.kill()
leave(0, f"no upload was stopped in 3 rounds, at {held}% of the budget")
