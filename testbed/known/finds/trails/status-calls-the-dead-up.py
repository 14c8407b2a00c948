#!/usr/bin/env python3
"""Two of three gateways are killed, so that every room waits for them. What does the third tell its operator?"""

from lab import *

(one, two, three), _ = stock_cluster(3)
for it in [three] if CONTROL else [two, three]:
    it.kill()
time.sleep(10)
print(one.order("status")[1])
status, metrics = (
    one.status(),
    {it: one.metric(f"cluster_{it}") for it in ("silent_members", "shards_short", "shards_stranded")},
)
up = [it["number"] for it in status["gateways"] if it["state"] == "up" and it["number"] in ([3] if CONTROL else [2, 3])]
verdict(
    int(bool(up)),
    f"10 s on, dead gateways called up: {up}; shards by copies up {status['shards_by_copies_up']}; {metrics}",
)
