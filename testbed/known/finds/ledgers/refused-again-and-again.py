#!/usr/bin/env python3
"""ledgers-3: an evacuation offers a refused connection again without a rest, which keeps its session out of its rooms.

A rolling deploy of three gateways brings a new format of saved state, so `Service::restore` gives None for the old one.
Six players on the last gateway, 50 ms away, listen to a room of 100 KB a second. `control` keeps the format.
"""

import os
import sys
import time

from lab import Lab, now, verdict, wait_until

os.environ.update(STATE_FORMAT="1", PHONES_WIRE="25,0")
lab = Lab(3, stock=False)
os.environ["STATE_FORMAT"] = "1" if "control" in sys.argv else "2"
for gateway in (lab.g[2], lab.g[3]):
    gateway.stop()
    wait_until(lambda: not gateway.runs(), 30, "a gateway has exited")
    gateway.start()
    lab.wait_until_whole()
phones = lab.phones
speaker = phones.join(1, phones.session("speaker", [2], 2))
players = [phones.join(1, phones.session(f"player{n}", ["shared"], 1)) for n in range(6)]
[lab.wait("entered", member) for member in (speaker, *players)]
phones.do("chat", speaker, 3, "L")
time.sleep(3)
began = now()
lab.g[1].stop()
lab.balance([2, 3])
wait_until(lambda: not lab.g[1].runs(), 40, "the last gateway has exited")
time.sleep(4)

silences, aways, gaps = [], 0, 0
for member in players:
    events = [event for event in phones.events(member) if event[0] > began]
    heard = [began, *(event[0] for event in events if event[1] == "heard"), now()]
    silences.append(round(max(later - earlier for earlier, later in zip(heard, heard[1:])), 1))
    aways, gaps = aways + sum(event[1] == "away" for event in events), gaps + sum(event[1] == "gap" for event in events)
refused = lab.told["refused", 0][0]
verdict(
    int(gaps > 0 or max(silences) > 6),
    f"{refused} refusals, {aways} times away, {gaps} gaps; longest silences {silences} s",
)
