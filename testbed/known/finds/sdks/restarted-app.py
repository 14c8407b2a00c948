#!/usr/bin/env python3
"""A C game in 40 rooms is killed and started again, up to five times, on a clean path. In the control each start is another player."""

from lab import *

keys()
gateway(4433)
ready(4433)
Relay(5433, 4433)
program, ends = compile_c("many-rooms"), []
for start in range(6):
    game = spawn(f"game{start}", f"{program} 127.0.0.1:5433 Ada{start * CONTROL} 0 quiet")
    need("each room has had an event", lambda: len(log(f"game{start}").splitlines()) >= 40)
    game.kill()
    ends = [line for line in log(f"game{start}").splitlines() if "ended" in line]
    if ends:
        break
verdict(int(bool(ends)), f"at start {start + 1}, {len(ends)} of 40 rooms have ended {sorted(set(ends))}")
