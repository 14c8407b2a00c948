#!/usr/bin/env python3
"""A cluster has two gateways, and six numbers from `--first-number`. One gateway is replaced by an empty machine again and again.

It passes if each new gateway joins, or else exits with an error line.
"""

from lab import *

set_up()
first, replaced = gateways = [Gateway(index, ["10.9.0.1:4433"]) for index in (1, 2)]
for it in gateways:
    it.start()
need(until(lambda: first.get("/healthz")[0], 20), "the gateway has not started")
code, text = cluster("init", first.address, "--first-number", 60000 if IS_CONTROL else 65530)
if code != 0 and "number" in text:
    end(0, f"init refuses so few numbers: {text}")
refusals = 0
for count in range(8 if IS_CONTROL else 30):
    if not until(lambda: replaced.is_ready() or not replaced.is_running(), 20):
        need(first.status()["leader"], "no leader")
        say(replaced.log().splitlines()[-1])
        end(
            1,
            f"replacement {count} neither joins nor exits in 20 s, /healthz says {replaced.get('/healthz')[0]}, and its log names no cause",
        )
    if not replaced.is_running():
        refusals += 1
        say(replaced.log().splitlines()[-1])
    else:
        need(replaced.stop() == 0, "it has not stopped")
    replaced.wipe()
    replaced.start()
end(0, f"{refusals} replacements have exited with an error, and the rest have joined")
