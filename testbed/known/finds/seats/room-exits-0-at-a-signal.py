#!/usr/bin/env python3
"""Three lines are written to `moorline room`, and SIGTERM follows at once. In the control it follows after 0.3 s.

Every other process is stopped meanwhile, as if it were waiting for a core, which widens the race.
"""

import signal
import subprocess
import time

from lab import BIN, CONTROL, phone, server, verdict

gateway, bo, TRIALS, wrong = server(), phone("bo"), 20 if CONTROL else 100, [0, 0]
bo.join("r", 7)
for trial in range(TRIALS):
    command = [
        f"{BIN}/moorline",
        "room",
        "7",
        "--server",
        "localhost:4433",
        "--ca",
        "cert.pem",
        "--player",
        f"ada{trial}",
    ]
    ada = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, bufsize=0
    )
    bo.need("joined", player=f"ada{trial}")
    time.sleep(0.05)
    if trial % 2:
        ada.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
    ada.stdin.write(b"one\ntwo\nthree\n")
    if CONTROL:
        ada.send_signal(signal.SIGCONT)
        time.sleep(0.3)
    ada.terminate()
    ada.send_signal(signal.SIGCONT)
    code = ada.wait(20)
    bo.need("left", player=f"ada{trial}")
    wrong[trial % 2] += code == 0 and len(bo.all("message", **{"from": f"ada{trial}"})) < 3
verdict(
    1 if any(wrong) else 0,
    f"exits with 0 whose lines nobody heard: {wrong[0]} of {TRIALS // 2} running, {wrong[1]} of {TRIALS // 2} held up",
)
