#!/usr/bin/env python3
"""A gateway with 700 players is restarted. Its account service does 20 logins a second, so all could be back in 35 s."""

from lab import *

PLAYERS, LIMIT = (80 if CONTROL else 700), 100
options = {"pool": 2, "beside": os.environ.get("BESIDE", 0)}
gateway = server(**options)
crowd = Program("crowd", str(PLAYERS), "127.0.0.1:4433", threads=1)
crowd.need("in", 30, PLAYERS)
write("login-ms", 100)
gateway.kill()
killed = time.time()
gateway = server(**options)
while True:
    time.sleep(5)
    back = sum(
        event == "in"
        for event in {it["n"]: it["ev"] for it in crowd.events[:] if "n" in it and it["t"] > killed}.values()
    )
    asked, answered, seconds = len(gateway.all("login")), len(gateway.all("looked_up")), round(time.time() - killed)
    line = f"after {seconds} s {back} of {PLAYERS} players are back; login was called {asked} times, and has granted {answered}"
    if back == PLAYERS:
        verdict(0, line)
    if seconds >= LIMIT:
        verdict(1 if answered > 2 * PLAYERS else 2, line)
    print(line)
