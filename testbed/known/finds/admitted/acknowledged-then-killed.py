#!/usr/bin/env python3
"""K1. A gateway loses its siblings for 0.6 s and is then killed. Meanwhile its raw members speak, and end in three ways.
It passes if each speaker was denied its Ok, or was heard. The control heals the cut, and kills nobody."""

from lab import *

g1, g2, g3 = found(3)
phones, rooms = Phones(), range(12)
ENDINGS = {"delivered": ["finish"], "close": ["close"], "finish and close": ["finish", "close"]}
way = lambda room: list(ENDINGS)[room % 3]
for room in rooms:
    phones.join(f"speaker{room}", g1, room)
    phones.join(f"listener{room}", g2, room)
phones.need([f"{role}{room}" for role in ("speaker", "listener") for room in rooms], "data")
for room in rooms:
    phones.speak(f"speaker{room}", "hello")
need(until(lambda: all("hello" in phones.text(f"listener{room}") for room in rooms), 10), "the rooms do not work")

g1.cut_from([g2, g3])
for room in rooms:
    phones.speak(f"speaker{room}", "last words")
    phones.do(*(f"{step} speaker{room}" for step in ENDINGS[way(room)]))
time.sleep(0.6)
if not CONTROL:
    g1.kill()
g1.cut_from([])
if not CONTROL:
    g1.start()
need(until(g1.is_ready, 30), "the gateway is not back")

outcome = lambda room: phones.all(f"speaker{room}", "delivered" if way(room) == "delivered" else "closed")
is_heard = lambda room: "last words" in phones.text(f"listener{room}")
until(lambda: all(outcome(it) for it in rooms), 45)
until(lambda: all(is_heard(it) or outcome(it) != ["ok"] for it in rooms), 15)
need(all(outcome(it) for it in rooms), "a speaker has no outcome after 45 s")
lost = [it for it in rooms if outcome(it) == ["ok"] and not is_heard(it)]
untold = sum(not phones.errors(f"listener{it}") for it in lost)
ways = ", ".join(f"{name} {sum(way(it) == name for it in lost)}" for name in ENDINGS)
verdict(
    bool(lost),
    f"{len(lost)} of 12 speakers had Ok and were never heard ({ways}); {untold} of their listeners had no error; {sum(map(is_heard, rooms))} heard",
)
