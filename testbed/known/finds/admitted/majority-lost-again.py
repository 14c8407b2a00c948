#!/usr/bin/env python3
"""K42. Two of three gateways are killed for 5 s, six times, with 3 s of health between. Sessions chat on the third. It passes
if each is heard again within 2.5 s of a time at which a new player's room works. The control leaves 12 s between three losses."""

from lab import *

gateways = found(3)
phones, names = Phones(), [f"p{it}" for it in range(16)]
for at, name in enumerate(names):
    phones.enter(name, at // 2, gateways[at % 3 :] + gateways[: at % 3])
phones.need(names, "entered")
phones.do(*(f"chat {it} 200" for it in names))
time.sleep(11)
healed, away = [], []
for turn in range(3 if CONTROL else 6):
    for it in gateways[1:]:
        it.kill()
    time.sleep(5)
    for it in gateways[1:]:
        it.start()
    need(until(lambda: all(it.is_ready() for it in gateways), 20), "the gateways are not back")
    probes = [f"new{turn}.{room}" for room in range(8)]
    for room, name in enumerate(probes):
        phones.enter(name, room, gateways[:1])
    phones.need(probes, "entered")
    healed.append(time.time())
    phones.do(*(f"leave {it}" for it in probes))
    time.sleep(12 if CONTROL else 3)
    away.append(
        sum(
            not any(healed[-1] - 0.5 < it < healed[-1] + 2.5 for it in phones.times(name, "confirmed"))
            for name in names
        )
    )
ended = time.time()
until(lambda: all(phones.times(it, "confirmed")[-1] > healed[-1] for it in names), 20)
times = [[*phones.times(name, "confirmed"), time.time()] for name in names]
longest = max(b - a for each in times for a, b in zip(each, each[1:]))
verdict(
    any(away),
    f"of 16 sessions, {away} were still away 2.5 s after each repair, and the longest wait was {longest:.0f} s",
)
