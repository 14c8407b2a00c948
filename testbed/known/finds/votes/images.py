#!/usr/bin/env python3
"""Machines boot together beside the cluster's first gateway, which runs on. Nothing is cut or paused.

In odd tries all three have a copy of its disk. In even tries one has, and two are empty. The control boots one copy alone.
It is a race, so the script tries up to ten times.
"""

from lab import *

set_up()
Names({"gateways.example.test": [f"10.9.0.{index}" for index in (1, 2, 3, 4)]}, 0.02)
*machines, original = gateways = [Gateway(index, ["gateways.example.test:4433"]) for index in (1, 2, 3, 4)]
for attempt in range(1, 11):
    booted = machines[:1] if IS_CONTROL else machines
    copies = booted if attempt % 2 else booted[:1]
    found([original])
    time.sleep(0.6)
    for it in copies:
        shutil.copytree(original.dir, it.dir)
    for it in booted:
        it.start()
    until(lambda: not any(it.is_running() for it in copies), 15)
    running, (code, text) = sum(it.is_running() for it in copies), cluster("status", original.address)
    if running or code != 0:
        say(original.log()[-700:])
        say(text)
        erased = "has erased its log" if "old copy" in original.log() else "has not erased its log"
        end(
            1,
            f"try {attempt}: after 15 s {running} of {len(copies)} copies still run, the original {erased}, and status exits with {code}",
        )
    for it in gateways:
        if it.process:
            it.kill()
        it.wipe()
end(0, "in ten tries every copy has exited, and the original leads")
