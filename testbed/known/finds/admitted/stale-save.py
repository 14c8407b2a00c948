#!/usr/bin/env python3
"""K11. Another thread credits 50 players' handlers with a coin a millisecond, and `pause` stops it. It passes if the successor
has every coin, or the hand-over is not called complete, or the phones get errors. The control stops the credits first."""

from lab import *

lost = []
for trial in range(6):
    old, phones, names = server("coins"), Phones(), [f"p{it}" for it in range(50)]
    for name in names:
        phones.dial(name, "127.0.0.1:4433", b"?")
    phones.need(names, "data")
    time.sleep(1)
    if CONTROL:
        old.do("stop")
        time.sleep(0.2)
    new = server("coins")
    old.need("", "handed_over")
    for name in names:
        phones.send(name, b"?")
    need(until(lambda: all(len(phones.all(it, "data")) == 2 or phones.errors(it) for it in names), 10), "no answer")
    is_told = old.all("", "handed_over") != ["true"] or any(phones.errors(it) for it in names)
    lost.append(0 if is_told else int(old.all("", "paused")[-1]) - sum(int(phones.all(it, "data")[1]) for it in names))
    for it in phones, new, old:
        it.kill()
verdict(any(lost), f"six take-overs lost {lost} coins with no error anywhere")
