#!/usr/bin/env python3
"""K2. Three of four gateways die and restart. Just after the deaths, raw members of the fourth, which lives on, speak and close.
It passes if each speaker was denied its Ok, or was heard. In the control only two die, so that no log is lost."""

from lab import *

*others, living = found(4)
phones, rooms = Phones(), range(32)
time.sleep(3)
for room in rooms:
    phones.join(f"speaker{room}", living, room)
    phones.join(f"listener{room}.0", living, room)
phones.need([name for room in rooms for name in (f"speaker{room}", f"listener{room}.0")], "data")
listeners = {room: [f"listener{room}.0"] for room in rooms}
is_heard = lambda room, text="last words": any(text in phones.text(it) for it in listeners[room])
for room in rooms:
    phones.speak(f"speaker{room}", "hello")
need(until(lambda: all(is_heard(it, "hello") for it in rooms), 10), "the rooms do not work")

victims = others[:2] if CONTROL else others
for it in victims:
    it.kill()
for room in rooms:
    phones.speak(f"speaker{room}", "last words")
    phones.do(f"finish speaker{room}", f"close speaker{room}")
time.sleep(0.3)
for it in victims:
    it.start()


def is_settled():
    """A listener that has had code 3 joins again at once."""
    for room in rooms:
        if phones.errors(listeners[room][-1]):
            listeners[room].append(f"listener{room}.{len(listeners[room])}")
            phones.join(listeners[room][-1], living, room)
    return all(outcome(it) and (is_heard(it) or outcome(it) != ["ok"]) for it in rooms)


outcome = lambda room: phones.all(f"speaker{room}", "closed")
until(is_settled, 25, 0.01)
need(until(lambda: is_whole(living, 4), 30, 0.3), "the cluster is not whole again")
need(living.is_running() and until(lambda: all(outcome(it) for it in rooms), 30), "a speaker has no outcome")
lost = [it for it in rooms if outcome(it) == ["ok"] and not is_heard(it)]
say("errors of the first listeners:", {it for room in rooms for it in phones.errors(listeners[room][0])})
verdict(
    bool(lost),
    f"{len(lost)} of 32 speakers closed with Ok on a living gateway and were never heard; {sum(map(is_heard, rooms))} were heard",
)
