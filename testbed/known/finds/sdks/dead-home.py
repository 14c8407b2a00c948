#!/usr/bin/env python3
"""C games have no signal for 33 s, and their gateway, one of three, is killed meanwhile. In the control it lives."""

from lab import *

keys()
ports, link = [4433, 4434, 4435], {}
gateways = cluster(ports)
for port in ports:
    Relay(port + 1000, port, link=link)
spawn("game", f"{compile_c('players')} 127.0.0.1:5433,127.0.0.1:5434,127.0.0.1:5435 20 0 50")
need("the games have logged in", lambda: log("game").count("in ") == 20)
time.sleep(1)
link["is_cut"] = True
if not CONTROL:
    gateways[4433].kill()
time.sleep(33)
link["is_cut"], began = False, time.time()
wait(lambda: log("game").count("in ") >= 30, 30)
took = time.time() - began
verdict(int(took > 5), f"half of 20 sessions had logged in {took:.1f} s after their signal was back")
