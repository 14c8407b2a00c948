#!/usr/bin/env python3
"""Raw members join, speak and finish at once, and the packet with their first bytes is lost, so the FIN arrives first.
Their gateway has just lost its siblings, and is then killed. It passes if each speaker was denied its Ok, or was heard.
The control has the same cut and kill, and loses no packet."""

from lab import *

g1, g2, g3 = found(3)
phones, rooms = Phones(), range(8)
for room in rooms:
    phones.dial(f"speaker{room}", g1.address, b"")
    phones.join(f"listener{room}", g2, room)
phones.need([f"listener{room}" for room in rooms], "data")
phones.need([f"speaker{room}" for room in rooms], "dialled")
time.sleep(1)

WORDS = b"last words".ljust(600)
g1.cut_from([g2, g3])
if not CONTROL:
    rule = f"ip daddr {g1.ip} udp length > 500 drop"
    sh(f"nft 'table ip loss {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}'")
for room in rooms:
    phones.send(f"speaker{room}", b"R" + room.to_bytes(8, "big") + len(WORDS).to_bytes(2, "big") + WORDS)
time.sleep(0.02)
phones.do(*(f"finish speaker{room}" for room in rooms))
time.sleep(0.1)
sh("nft flush ruleset")
outcome = lambda room: phones.all(f"speaker{room}", "delivered")
until(lambda: all(map(outcome, rooms)), 1.5)
say("before the kill:", [outcome(it) for it in rooms])
g1.kill()
g1.cut_from([])
g1.start()
need(until(g1.is_ready, 30), "the gateway is not back")
need(until(lambda: all(map(outcome, rooms)), 45), "a speaker has no outcome")
is_heard = lambda room: "last words" in phones.text(f"listener{room}")
is_lost = lambda room: outcome(room) == ["ok"] and not is_heard(room)
until(lambda: not any(map(is_lost, rooms)), 8)
lost = list(filter(is_lost, rooms))
untold = sum(not phones.errors(f"listener{it}") for it in lost)
verdict(bool(lost), f"{len(lost)} of 8 speakers had Ok and were never heard; {untold} of their listeners had no error")
