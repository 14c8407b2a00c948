#!/usr/bin/env python3
"""Three gateways are stopped one at a time, the last one's state directory is backed up, and all start again. Later that
one is restored from the backup, and starts while it cannot reach the other two, which are its seeds and run on.
It passes if it confirms nothing meanwhile. In the control the backup is taken while the cluster runs."""

import shutil

from lab import *

g1, g2, g3 = gateways = found(3)
backup = f"{TMP}/backup"
if CONTROL:
    g3.pause()
    shutil.copytree(g3.dir, backup)
    g3.wake()
for it in gateways:
    it.process.terminate()
    need(until(lambda: not it.is_running(), 60), "a gateway does not stop")
if not CONTROL:
    shutil.copytree(g3.dir, backup)
for it in gateways:
    it.start()
need(until(lambda: all(it.is_ready() for it in gateways) and is_whole(g1, 3), 40, 0.3), "the cluster is not back")

phones = Phones()
phones.enter("ann", 7, [g1])
phones.need("ann", "entered")
g3.kill()
shutil.rmtree(g3.dir)
shutil.copytree(backup, g3.dir)
g3.cut_from([g1, g2])
g3.start()
is_ready = until(g3.is_ready, 12)
phones.enter("bob", 7, [g3])
phones.do("say bob from-bob", "say ann from-ann")
phones.need("ann", "confirmed")
is_split = until(lambda: phones.all("bob", "confirmed"), 6)
for it in g1, g3:
    say(it.name, cluster("status", it.address)[1], sep="\n")
g3.cut_from([])
time.sleep(6)
if not g3.is_running():
    say("after the heal it has exited:", g3.log()[-300:])
    g3.start()
is_heard = until(lambda: "from-bob" in phones.all("ann", "heard"), 10)
say({key: [what for _, what in events] for key, events in phones.events.items()})
verdict(
    bool(is_split),
    f"while cut off, the restored gateway was ready: {is_ready}, and confirmed: {bool(is_split)}. "
    f"Ann has heard Bob: {is_heard}, and has had {len(phones.all('ann', 'gap'))} gaps",
)
