#!/usr/bin/env python3
"""ledgers-4: a gateway that was benched for a slow link is given copies again, and cannot be benched while they come.

Three stock gateways have 30 quiet rooms and 8 loud ones, with 7 Mbit/s in all. The third's link falls to 3 Mbit/s.
Only messages of the quiet rooms between the other two are judged. `control` cuts the third gateway off altogether.
"""

import sys
import time

from lab import Lab, Watch, now, sh, verdict

lab = Lab(3)
third = lab.g.pop(3)
watch = Watch(lab, rooms=30, rate=1)
lab.g[3] = third
for n in range(8):
    lab.phones.do("chat", lab.phones.join(100 + n, lab.phones.session(f"loud{n}", [n % 2 + 1], n % 2 + 1)), 3, "L")
time.sleep(10)
began = now()
if "control" in sys.argv:
    lab.cut([3])
else:
    sh("tc qdisc add dev g3 root tbf rate 3mbit burst 32kb latency 20ms")
worst = aways = 0
while now() < began + 60 and worst < 12:
    time.sleep(3)
    wait, _, troubles = watch.worst(began, [1, 2])
    worst, aways = max(worst, wait), aways + troubles
    copies = [it["copies"] for it in (lab.status(1) or {"gateways": []})["gateways"]]
    print(f"at {now() - began:4.1f} s the gateways have {copies} copies, and a message has waited {wait} s", flush=True)
verdict(
    int(worst > 6), f"a message between the sound gateways waited {worst} s, and their members were away {aways} times"
)
