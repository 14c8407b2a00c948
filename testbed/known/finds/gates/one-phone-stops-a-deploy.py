#!/usr/bin/env python3
"""One phone widens the windows of its rooms' streams, and fills them with messages that wait for the publishing limit.
A take-over must still pass, and take the two other players along.

In the control it widens them and publishes nothing.
"""

import os
import time

from lab import ASK, IS_CONTROL, Bystanders, Lab, holds_within, metrics, publish, verdict

with Lab() as lab:
    others, phone = Bystanders(lab), lab.puppet().dial().login(b"Hoard")
    streams = [phone.join(100 + it, read="few").answered() for it in range(int(os.environ.get("ROOMS", "40")))]
    for it in streams:
        # A window grows while its reader keeps up.
        it.send(ASK * 65536, 260)
        holds_within(2, lambda: it.sent or phone.end)
    for it in streams * (not IS_CONTROL):
        it.send(publish(b"x" * 60_000) + ASK, 160)
    time.sleep(5)
    held, old = metrics(1)["held_bytes"] / 2**20, lab.gateways[1]
    lab.start(1, more="--take-over")
    new = lab.gateways[1]
    holds_within(60, lambda: time.sleep(0.1) or old.poll() is not None or new.poll() is not None)
    has_passed = old.poll() == 0 and new.poll() is None and not any(it.end for it in others.phones)
    tries = lab.log(1).count("a take-over has failed")
    verdict(
        int(not has_passed),
        f"with {held:.0f} of 1,024 MiB held, the take-over {'passed' if has_passed else 'failed'}; {tries} tries failed",
    )
