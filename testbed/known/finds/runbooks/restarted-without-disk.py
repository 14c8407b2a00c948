#!/usr/bin/env python3
"""After a power cut all three gateways start again at their addresses. One has lost its cluster.redb.

In the control each gateway has an --id.
"""

from lab import *

set_up()
gateways, _ = new_cluster(3, lambda index: ["--id", str(index)] * CONTROL)
both = pairs(gateways, range(1, 5))
need(working(both, "before", 20) == 4, "the rooms do not work before the power cut")

[it.pause() for it in gateways]
[it.kill() for it in gateways]
os.remove(f"{gateways[2].dir}/cluster.redb")
[it.start() for it in gateways]
need(until(lambda: gateways[0].status() and gateways[0].status()["leader"] is not None, 30), "there is no leader")
count = working(both, "after", 45)
need(all(it.is_running() for it in gateways), "a gateway has exited")
if count == 4:
    end(0, "all 4 rooms began again")
print(cluster("status", gateways[0].address)[1])
end(
    1,
    f"every gateway has restarted, and {sum(it.is_ready() for it in gateways)} are ready, but {4 - count} of 4 rooms still wait after 45 s",
)
