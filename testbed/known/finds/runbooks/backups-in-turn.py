#!/usr/bin/env python3
"""Three gateways are backed up in turn: each is stopped, copied and started. Later all lose their disks, and are restored one at a time.

The control's backups are all copied at one moment.
"""

from lab import *

set_up()
gateways, cluster_id = new_cluster(3)
both = pairs(gateways, [1, 2])
for it in gateways:
    it.stop()
    CONTROL or it.back_up()
    it.start().await_ready()
need(
    until(lambda: is_whole(gateways), 20) and working(both, "before", 20) == 2, "the rooms do not work before the loss"
)

[it.kill() for it in gateways]
CONTROL and [it.back_up() for it in gateways]
for it in gateways:
    it.restore()
    it.start()
    until(it.is_ready, 3)

if until(lambda: is_whole(gateways), 30):
    need(working(both, "after", 30) == 2, "the cluster is whole, and the rooms do not work")
    end(0, "the restored cluster has a leader, and its rooms work")
need(all(it.is_running() for it in gateways), "a gateway has exited")
print(cluster("status", gateways[0].address)[1])
print(*[line for line in gateways[0].log().splitlines() if "WARN" in line][-2:], sep="\n")
print(advice := cluster("recover", gateways[0].address, "--cluster", cluster_id)[1])
erased = sum("is an old copy" in it.log() for it in gateways)
blame = ", and `recover` says that two of the running gateways do not answer" * ("do not answer" in advice)
end(1, f"all three are restored and run, but {erased} have erased their logs, there is no leader after 30 s{blame}")
