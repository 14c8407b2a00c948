#!/usr/bin/env python3
"""In a cluster of two, the gateway with no vote once lost its disk, so its old number is listed as silent. Over 31 s later
it is killed. It passes if the voter's rooms go on within 5 s. In the control it had restarted on its own disk."""

import shutil

from lab import *

gateways = found(2)
voter = next(it for it in gateways if it.metric("cluster_is_leader"))
other = next(it for it in gateways if it is not voter)
other.kill()
if not CONTROL:
    shutil.rmtree(other.dir)
other.start()
need(until(lambda: other.is_ready() and is_whole(voter, 2), 40, 0.3), "the cluster is not whole again")
time.sleep(35)
say(cluster("status", voter.address)[1])
phones, names = Phones(), [f"player{room}" for room in range(8)]
for room, name in enumerate(names):
    phones.enter(name, room, [voter])
phones.need(names, "entered")
other.kill()
began = time.time()
phones.do(*(f"say {name} hello" for name in names))
time.sleep(4)
say(cluster("status", voter.address)[1])
until(lambda: all(phones.all(name, "confirmed") for name in names), 60)
waited = max((phones.times(name, "confirmed") or [time.time()])[0] for name in names) - began
say({event for _, event in phones.events})
verdict(waited > 5, f"the voter's rooms waited {waited:.1f} s")
