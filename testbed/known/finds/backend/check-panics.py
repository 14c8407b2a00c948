#!/usr/bin/env python3
"""The game's `check` panics at one chat message. Its sender is also in a match."""

from lab import *

gateway = server()
ada, bo = phone("Ada"), phone("Bo")
for player in ada, bo:
    player.join("chat", 1)
    player.join("match", 7)
bo.do("tick match move 100", f"pub chat {'spam' if CONTROL else 'bug'}", "decided chat")
time.sleep(45)
now = time.time()
wait = longest_wait(ada.all("message", h="match"), BEGAN + 2, now)
logins, fates = len(gateway.all("login", player="Bo")), [it["fate"] for it in bo.all("fate", h="chat")]
line = (
    f"after 45 s the message's fates are {fates}; {logins} logins; the match waited up to {wait:.0f} s for Bo's moves"
)
verdict(0 if fates else 1, line)
