#!/usr/bin/env python3
"""A C game's gateway is stopped during a loading screen. The game then quits by closing its session's connection, which must end the
session. In the control the gateway stays."""

from lab import *

set_up()
machines = cluster()
game = spawn("game", f"{compile_c('quitter')} 10.9.0.1:4433,10.9.0.2:4433")
need("the game is connected", lambda: "connected" in log("game"))
game.send_signal(signal.SIGUSR2)
time.sleep(1) if CONTROL else machines[0].stop()
game.send_signal(signal.SIGUSR1)
has_ended = wait(lambda: "ended" in log("game"), 20)
verdict(
    int(not has_ended),
    f"the session {'has ended' if has_ended else 'goes on after 20 s'}: " + ", ".join(log("game").splitlines()),
)
