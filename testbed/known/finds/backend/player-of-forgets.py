#!/usr/bin/env python3
"""Phones log in, upload a replay, await its delivery and close. The server reads each, and asks `player_of` 5 ms later."""

from lab import *

gateway = server(beside=1, **({} if os.environ.get("AT_ONCE") else {"scan": 5}))
for number in range(20):
    player = phone(f"P{number}")
    outcome = player.call("upload 200000" if CONTROL else "upload 200000 close")
    if not (outcome or "").startswith("Ok"):
        verdict(2, f"cannot judge: the upload gave {outcome}")
    gateway.need("upload", 10, number + 1)
    player.kill()
nameless = len(gateway.all("upload", player=None))
verdict(
    int(nameless > 0), f"player_of gave None for {nameless} of 20 whole uploads, all sent after their login had passed"
)
