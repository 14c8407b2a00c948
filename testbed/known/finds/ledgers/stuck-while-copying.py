#!/usr/bin/env python3
"""ledgers-1: a gateway's worker sticks while it takes its copies, and the other gateways' rooms stand still until it goes on.

Three stock gateways. The third is restarted, behind a link of 16 Mbit/s so that its copies take some seconds.
Its worker thread is then stopped for 12 s, as a handler that blocks would stop it. `control` lets it take all copies first.
"""

import sys
import time

from lab import Lab, Watch, now, sh, stick, verdict, wait_until

lab = Lab(3)
third = lab.g.pop(3)
watch = Watch(lab, rooms=30, rate=2)
lab.g[3] = third
loud = [lab.phones.join(100 + n, lab.phones.session(f"loud{n}", [n % 2 + 1], n % 2 + 1)) for n in range(8)]
[lab.phones.do("chat", member, 3, "L") for member in loud]
time.sleep(9)
third.stop()
wait_until(lambda: not third.runs(), 30, "the third gateway has exited")
sh("tc qdisc add dev g3 root tbf rate 16mbit burst 128kb latency 20ms")
[lab.phones.do("chat", member, 1, "L") for member in loud]
third.start()


def copies():
    return sum(it["copies"] for it in (lab.status(1) or {"gateways": []})["gateways"] if it["number"] == 3)


if "control" in sys.argv:
    wait_until(lambda: copies() == 64, 60, "it has all its copies")
    time.sleep(3)
else:
    wait_until(lambda: copies() > 8, 30, "it has its first copies")
    time.sleep(0.7)
before, since = copies(), now()
if before == 64 and "control" not in sys.argv:
    verdict(2, "cannot judge: it had all its copies too soon")
stick(third.process, "moorline-0")
time.sleep(12)
worst, _, _ = watch.worst(since, [1, 2])
states = [it["state"] for it in lab.status(1)["gateways"]]
verdict(
    int(worst > 8),
    f"stuck with {before} copies, it has {copies()} after 12 s; a message between the others waited {worst} s; states {states}",
)
