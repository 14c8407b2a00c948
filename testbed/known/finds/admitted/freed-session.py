#!/usr/bin/env python3
"""K14. A C game that is asked for its tokens publishes three messages and frees its session: before its first login, and
just after its gateway's death. Its client lives on. It passes if they are heard, or `free` or an event is not OK.
In the control the token is fixed."""

from lab import *

sh(f"cc -O1 -I{BIN} {HERE}/freed.c {BIN}/libmoorline_ffi.a -lm -lpthread -o freed")
gateways = found(3)
phones, token = Phones(), "fixed" if CONTROL else "asked"
for room in 1, 2:
    phones.enter(f"bo{room}", room, gateways[1:])
phones.need(["bo1", "bo2"], "entered")
addresses = ",".join(it.address for it in gateways)
games = {
    1: Program("./freed", gateways[2].address, "1", "at-once", token),
    2: Program("./freed", addresses, "2", "at-signal", token),
}
games[2].need("", "entered")
time.sleep(1)
gateways[0].kill()
games[2].process.send_signal(signal.SIGINT)
for game in games.values():
    game.need("", "freed")
time.sleep(0.5)
gateways[0].start()
heard = lambda room: len(phones.all(f"bo{room}", "heard"))
is_lost = lambda room: (
    heard(room) < games[room].all("", "accepted")[0]
    and games[room].all("", "freed") == [0]
    and not games[room].all("", "told")
)
until(lambda: not any(map(is_lost, games)), 20)
words = [
    f"{when}: free gave {games[room].all('', 'freed')[0]}, {heard(room)} of 3 heard"
    for room, when in ((1, "before its login"), (2, "after its gateway's death"))
]
verdict(any(map(is_lost, games)), "; ".join(words))
