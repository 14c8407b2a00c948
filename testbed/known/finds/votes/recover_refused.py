#!/usr/bin/env python3
"""A cluster grows from two gateways to three. The two that become voters are lost with their disks while the votes change.

Their syncs take 200 ms, so that the moment can be hit. The control loses them once the change is over.
"""

from lab import *

set_up()
seeds = [f"10.9.0.{index}:4433" for index in (1, 2, 3)]
survivor, second, third = gateways = [Gateway(index, seeds) for index in (1, 2, 3)]
for it in second, third:
    disk_fault(it, "delay_enter=200ms")
for delay in 1.3, 1.0, 1.6, 0.7, 1.9:
    cluster_id = found([survivor, second])
    third.start()
    need(until(lambda: len(survivor.status()["gateways"]) == 3, 20, 0.02), "the third has not joined")
    need(until(lambda: is_whole(survivor, 3), 30), "the votes have not changed") if IS_CONTROL else time.sleep(delay)
    for it in second, third:
        it.kill()
        it.wipe()
    if not until(lambda: survivor.status()["leader"] is None, 4):
        say(f"{delay} s was before the change")
    else:
        time.sleep(6)
        code, text = cluster("recover", survivor.address, "--cluster", cluster_id)
        if "--lost " not in text:
            break
        code, text = cluster("recover", survivor.address, "--cluster", cluster_id, "--lost", text.split()[-1])
        need(code == 0 and working_rooms(survivor, range(4)) == 4, text)
        say(text)
        if IS_CONTROL:
            end(0, text)
    survivor.kill()
    survivor.wipe()
else:
    end(0, "every cluster that had no leader was recovered")

say("recover:", text)
say("status: %d\n%s" % cluster("status", survivor.address))
# Nothing else helps: new gateways in the lost ones' places, a restart, or any other command.
survivor.kill()
for it in gateways:
    it.prefix = []
    it.start()
time.sleep(8)
for it in gateways:
    for words in (
        ["recover", "--lost", "1001,1002", "--cluster", cluster_id],
        ["remove", "1001", "--cluster", cluster_id],
        ["init"],
    ):
        code, answer = cluster(words[0], it.address, *words[1:])
        say(it.name, words[0], code, answer)
        if code == 0:
            end(0, f"{words[0]} has worked")
if survivor.status()["leader"] is not None:
    end(0, "it has a leader again")
end(1, f"no leader, {working_rooms(survivor, range(8))} of 8 rooms work, and recover says '{text[7:]}'")
