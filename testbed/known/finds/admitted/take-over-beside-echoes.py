#!/usr/bin/env python3
"""K54. A take-over begins beside 54,000 busy echoes on the handles. It passes if it has any outcome within 90 s: the successor
serves, or exits. The control has 240 echoes. All three programs share one core."""

from lab import *

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
connections = 2 if CONTROL else 450
old = server("server", 1024, program="admitted-echoes")
crowd = Program(f"{BIN}/admitted-echoes", "crowd", str(connections), "120", "0", "0")
crowd.need("", "ready", 30)
counts = lambda: (crowd.all("", "counts") or [{}])[-1]
until(lambda: counts().get("opened") == connections * 120, 15, 0.5)
time.sleep(3)
before, began = counts(), time.time()
new = Program(f"{BIN}/admitted-echoes", "server", "1024")
has_outcome = until(lambda: new.all("", "ready") or new.process.poll() is not None, 90, 0.5)
say(
    before, counts(), crowd.all("", "error"), *open(new.log).readlines()[-6:], *open(old.log).readlines()[-6:], sep="\n"
)
say(
    *(
        next(line for line in open(f"/proc/{it.process.pid}/status") if "VmHWM" in line)
        for it in (old, crowd)
        if it.process.poll() is None
    )
)
outcome = (
    "the successor serves" if new.all("", "ready") else "the successor has failed" if has_outcome else "no outcome"
)
verdict(not has_outcome, f"beside {before['opened']} busy echoes, {outcome} after {time.time() - began:.0f} s")
