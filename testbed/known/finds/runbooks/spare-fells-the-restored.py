#!/usr/bin/env python3
"""Four gateways are backed up at one moment. After a deploy the fourth is scaled in. The other three lose their disks, are restored, and work.
Then the fourth is started again, to scale out.

In the control it starts with an empty disk.
"""

from lab import *

set_up()
gateways, cluster_id = new_cluster(4)
*rest, spare = gateways
[it.pause() for it in gateways]
[it.back_up() for it in gateways]
[it.wake() for it in gateways]
for it in gateways * 2:
    need(until(lambda: is_whole(gateways), 20), "the cluster is not whole")
    it.stop()
    it.start().await_ready()
need(spare.stop() == 0, "the fourth has not left")

[it.kill() for it in rest]
[it.restore() for it in rest]
[it.start() for it in rest]
[it.await_ready() for it in rest]
number = next(it["number"] for it in rest[0].status()["gateways"] if it["address"] == spare.address)
need(
    until(lambda: cluster("remove", rest[0].address, number, "--cluster", cluster_id)[0] == 0, 10), "remove has failed"
)
need(until(lambda: is_whole(rest), 30), "the restored cluster is not whole")
need(working(pairs(rest, [1, 2]), "restored", 20) == 2, "the restored cluster's rooms do not work")

erasures = lambda: sum(it.log().count("is an old copy") for it in rest)
before = erasures()
CONTROL and shutil.rmtree(spare.dir)
spare.start()
time.sleep(3)
if until(lambda: is_whole(gateways), 30):
    end(0, "the fourth has joined, and the cluster has its leader")
print(cluster("status", rest[0].address)[1])
need(not any(it.is_running() and it.status()["leader"] for it in rest), "the cluster has a leader, and is not whole")
end(
    1,
    f"at the fourth's start, {erasures() - before} gateways of a working cluster erased their logs, and there is no leader after 30 s",
)
