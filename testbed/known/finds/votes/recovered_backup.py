#!/usr/bin/env python3
"""All three voters' disks are lost, and the fourth gateway is off. One voter's backup is restored and recovered. The fourth returns."""

from lab import *

set_up()
seeds = [f"10.9.0.{index}:4433" for index in range(1, 5)]
gateways = [Gateway(index, seeds) for index in range(1, 5)]
cluster_id = found(gateways)
status = gateways[0].status()
restored, second, third = voters = [it for it in gateways if it.row(status)["is_voter"]]
[spare] = [it for it in gateways if it not in voters]
shutil.copytree(restored.dir, "backup")
# The cluster lives on after the backup.
need(spare.stop() == 0 and until(spare.start().is_ready, 20), "the deploy has failed")
need(until(lambda: is_whole(spare, 4), 20), "the cluster is not whole")
time.sleep(2)
for it in gateways:
    it.kill()
for it in voters[IS_CONTROL:]:
    it.wipe()
if not IS_CONTROL:
    shutil.copytree("backup", restored.dir)
restored.start()
time.sleep(6)
lost = ",".join(str(it.row(status)["number"]) for it in (second, third))
code, text = cluster("recover", restored.address, "--cluster", cluster_id, "--lost", lost)
need(code == 0, text)
second.start()
need(
    until(lambda: is_whole(restored, 2), 20) and working_rooms(second, range(8)) == 8,
    "the recovered cluster does not work",
)
say(text, "and its rooms work. Now the gateway that was off, and was no voter, starts")
spare.start()
if until(lambda: spare.is_ready() and is_whole(restored, 3), 30):
    end(0, "the old gateway has joined the recovered cluster")
say(restored.log()[-900:])
code, text = cluster("status", second.address)
say(text)
need(code == 1, "it has a leader")
end(1, "the recovered cluster's only voter erased its log when an old gateway returned: no leader for 30 s")
