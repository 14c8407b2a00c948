#!/usr/bin/env python3
"""One connection's unfinished messages must not make other phones' messages fail.

One phone sends all but the last byte of nine messages of 2.1 MB to a handler that waits for whole messages, on a budget of 64 MiB.
Ten phones from another network then send 40 KB each. The control's first phone leaves only five messages unfinished.
"""

import time

from lab import CONTROL, Process, leave, until

PHONES, STREAMS = 10, 5 if CONTROL else 9
server = Process("server", budget_mib=64).need("ready")
phones = Process("uploads", phones=PHONES, size=40_000, await_line=True, **{"from": "127.9.9.1:0"}).need("connected")
one = Process("uploads", streams=STREAMS, size=2_120_000, short_by=1, rest_after_ms=1_000_000, piece_ms=10).need(
    "connected"
)
# A fix may slow or stop this phone.
until(lambda: len(one.said("sent") + one.said("failed")) >= STREAMS, 15)
time.sleep(1)
phones.go()
phones.wait("done", 60)
answered = [float(text.split()[2]) for _, text in phones.said("answered")]
print("the first phone:", one.lines[-1], "the others:", phones.said("failed")[:1])
leave(
    int(len(answered) < PHONES or max(answered) > 10),
    f"{len(answered)} of {PHONES} messages of 40 KB answered, {len(phones.said('failed'))} failed; "
    f"the first phone had {len(one.said('failed'))} errors, and {server.held()[-1][1] >> 20} MiB are still held",
)
