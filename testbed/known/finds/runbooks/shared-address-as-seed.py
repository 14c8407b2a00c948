#!/usr/bin/env python3
"""A fourth gateway is given the cluster's shared address as its seed. If its log then advises `init`, that command is run on its machine.

In the control its seed is the first gateway's own address.
"""

from lab import *

set_up()
gateways, cluster_id = new_cluster(3)
balance(gateways)
need(cluster_id in cluster("status", f"{SHARED}:4433")[1], "the cluster does not answer at its shared address")
new = Gateway(4, [gateways[0].address if CONTROL else f"{SHARED}:4433"]).start()
advice = lambda: re.search(r"moorline cluster init (\S+)", new.log())
until(lambda: new.is_ready() or advice() or not new.is_running(), 20)
print(new.log())
if advice():
    print(cluster("init", advice()[1], on=new)[1])
if not until(new.is_ready, 10):
    end(0, "the new gateway is not ready, and has founded nothing")
if new.status()["cluster"] == cluster_id:
    end(0, "the new gateway has joined the cluster")

both = [[Player("Ada", 7, [gateways[0]]), Player("Bo", 7, [new])]]
need(until(lambda: all(it.noted("in room") for it in both[0]), 20), "the players have not entered")
need(not working(both, "hello", 5), "two clusters share a room")
print(cluster("status", new.address)[1])
end(
    1,
    "the log's advice founded a second cluster with no warning. Both are ready, each has a gateway 1000, and room 7 is split",
)
