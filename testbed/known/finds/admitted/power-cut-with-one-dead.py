#!/usr/bin/env python3
"""K35. All five gateways are killed, and four start again. It passes if every room works within a minute with no operator,
and a listener that lacks a confirmed message is told of a gap. In the control all five start."""

from lab import *

gateways = found(5)
time.sleep(3)
speakers, listeners, rooms = Phones(), Phones(), range(24)
for room in rooms:
    speakers.enter(f"s{room}", room, gateways[:4])
    listeners.enter(f"l{room}", room, gateways[3::-1])
speakers.need([f"s{it}" for it in rooms], "entered")
listeners.need([f"l{it}" for it in rooms], "entered")
speakers.do(*(f"say s{it} before" for it in rooms))
speakers.need([f"s{it}" for it in rooms], "confirmed")
listeners.need([f"l{it}" for it in rooms], "heard")

# The listeners miss one confirmed message, so that they are owed either that or a gap.
sh("nft 'add table ip lab; add chain ip lab in { type filter hook input priority 0; }'")
port = subprocess.run(
    f"ss -uanp | grep 'pid={listeners.process.pid},'", shell=True, capture_output=True, text=True
).stdout.split()[3]
sh(f"nft add rule ip lab in udp dport {port.split(':')[-1]} drop")
speakers.do(*(f"say s{it} missed" for it in rooms))
need(until(lambda: all("missed" in speakers.all(f"s{it}", "confirmed") for it in rooms), 10), "the rooms do not work")
for it in gateways:
    it.pause()
for it in gateways:
    it.kill()
sh("nft flush ruleset")
time.sleep(1)
living = gateways if CONTROL else gateways[:4]
for it in living:
    it.start()
began, works = time.time(), lambda room: any(it.startswith("after") for it in listeners.all(f"l{room}", "heard"))
while time.time() < began + 60 and not all(map(works, rooms)):
    speakers.do(*(f"say s{it} after{time.time():.0f}" for it in rooms if not works(it)))
    time.sleep(1)
stuck = [it for it in rooms if not works(it)]
untold = [
    it
    for it in rooms
    if works(it) and "missed" not in listeners.all(f"l{it}", "heard") and not listeners.all(f"l{it}", "gap")
]
ready = sum(it.is_ready() for it in living)
say(cluster("status", gateways[0].address)[1])
verdict(
    bool(stuck or untold),
    f"after {time.time() - began:.0f} s, {len(stuck)} of 24 rooms do not work, {len(untold)} have an untold gap, and {ready} of {len(living)} gateways say ready",
)
