#!/usr/bin/env python3
"""ledgers-2: while one gateway beats but cannot be linked to, no new or restarted gateway becomes ready.

Four stock gateways. The fourth's worker thread is stopped, and the cluster moves its copies. A fifth is then started to replace it.
With `narrow`, the fourth's network loses packets of over 1,000 bytes instead. `control` pauses the fourth's whole process.
"""

import sys
import time

from lab import Lab, Watch, now, stick, verdict, wait_until

lab = Lab(4, spare=1)
Watch(lab, rooms=20, rate=1)
time.sleep(2)
if "control" in sys.argv:
    lab.g[4].pause()
elif "narrow" in sys.argv:
    lab.drop('oifname "g4" meta length > 1000')
    lab.phones.do("chat", lab.phones.join(1, lab.phones.session("loud", [1])), 2, "L")
else:
    stick(lab.g[4].process, "moorline-0")


def standing(number):
    return next(
        (
            (it["state"], it["copies"])
            for it in (lab.status(1) or {"gateways": []})["gateways"]
            if it["number"] == number
        ),
        ("", 0),
    )


wait_until(lambda: standing(4)[1] == 0 and lab.is_whole(), 30, "the fourth gateway's copies have been replaced")
began, newcomer = now(), lab.add()
if wait_until(newcomer.is_ready, 40):
    verdict(0, f"the new gateway was ready after {now() - began:.1f} s")
member = lab.phones.join(1, lab.phones.session("early", [5]))
works = lab.wait("entered", member, must=False) is not None
verdict(
    1,
    f"the new gateway is not ready after 40 s; it is {standing(5)}, its rooms work: {works}; the fourth is {standing(4)}",
)
