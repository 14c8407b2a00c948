#!/usr/bin/env python3
"""Gateways of the library's own API are all stopped, the last one a second after the others. Its game server goes on
speaking in rooms, and the others have connections of vanished phones, which keep them to their deadline of 25 s.
It passes if all exit within 40 s. In the control the game server leaves its rooms before the stop.
It is a race, so the script tries up to ten times, or $TRIES."""

import os
import sys
import time

from lab import Actor, Lab, verdict, wait_until

IS_CONTROL, TRIES = sys.argv[1:2] == ["control"], int(os.environ.get("TRIES", "10"))
lab = Lab(3, False, directory=os.environ["TMPDIR"] + "/lab")
*others, last = gateways = list(lab.g.values())
for attempt in range(1, TRIES + 1):
    app = Actor(lab, "phones", f"app{attempt}", "phones")
    for gateway in others:
        lab.wait("entered", app.join(1, app.session(f"player{gateway.number}", [gateway.number])))
    referees = [last.actor.join(room) for room in (1, 2, 3)]
    for referee in referees:
        lab.wait("entered", referee)
        last.actor.do("chat", referee, 30, "")
    time.sleep(1)
    if IS_CONTROL:
        for referee in referees:
            last.actor.do("chat", referee, 0)
            last.actor.do("leave", referee)
    app.process.kill()
    for gateway in others:
        gateway.stop()
        time.sleep(0.12)
    time.sleep(0.9)
    last.stop()
    if not wait_until(lambda: not any(it.runs() for it in gateways), 40):
        verdict(
            1, f"try {attempt}: after 40 s, these gateways still run: {[it.number for it in gateways if it.runs()]}"
        )
    print(f"try {attempt}: all have exited", flush=True)
    for gateway in gateways:
        gateway.start()
    wait_until(lambda: all(it.is_ready() for it in gateways) and lab.is_whole(), 40, "the cluster is whole")
verdict(0, f"all gateways have exited in each of {TRIES} tries")
