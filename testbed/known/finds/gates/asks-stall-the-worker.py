#!/usr/bin/env python3
"""One phone sends ASK after ASK in each of its rooms. Two other players of that gateway must not wait for over 3 s.

In the control it sends the same bytes to echo streams.
"""

import time

from lab import ASK, IS_CONTROL, Bystanders, Lab, holds_within, now, page, verdict

with Lab() as lab:
    others, phone = Bystanders(lab), lab.puppet().dial().login(b"Loop")
    streams = [
        phone.open(b"E", "few") if IS_CONTROL else phone.join(100 + it, read="few").answered() for it in range(48)
    ]
    for it in streams:
        it.send(ASK * 65536, 400)
    began, unhealthy = now(), 0
    while now() - began < 60 and not phone.end and not all(it.sent for it in streams) and others.longest_wait() < 3:
        time.sleep(0.5)
        unhealthy += not page(1, "/healthz")
    holds_within(20, lambda: time.sleep(0.2) or others.longest_wait(now() - 0.5) < 0.5)
    wait = others.longest_wait()
    verdict(int(wait > 3), f"players in another room waited up to {wait:.1f} s, and /healthz failed {unhealthy} times")
