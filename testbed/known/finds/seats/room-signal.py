#!/usr/bin/env python3
"""`moorline room --history` gets SIGTERM before any gateway has answered. The control's gateway runs."""

import time

from lab import *

gateway, bo = server(), phone("bo")
bo.join("r", 1)
bo.do("say r kept", "decided r")
bo.need("decided")
if not CONTROL:
    gateway.pause()
words = [
    f"{BIN}/moorline",
    "room",
    "1",
    "--player",
    "ada",
    "--server",
    "127.0.0.1:4433",
    "--pin",
    "cert.pem",
    "--history",
]
room = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
time.sleep(2)
room.terminate()
printed = room.communicate(timeout=30)[0]
verdict(
    int(room.returncode == 0 and "kept" not in printed), f"it exited with {room.returncode}, and printed {printed!r}"
)
