#!/usr/bin/env python3
"""One gateway of four is cut off, and recovered. On the other side a gateway is deployed meanwhile. The sides meet.

The control leaves out the deploy.
"""

from lab import *

set_up()
seeds = [f"10.9.0.{index}:4433" for index in range(1, 5)]
apart, *others = gateways = [Gateway(index, seeds) for index in range(1, 5)]
cluster_id, deployed = found(gateways), others[0]
sh(
    f"ip netns exec {apart.name} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
    f"add rule ip cut in ip saddr {{ {', '.join(it.ip for it in others)} }} drop'"
)
time.sleep(2)
need(IS_CONTROL or deployed.stop() == 0 and until(deployed.start().is_ready, 20), "the deploy has failed")
time.sleep(5)
listing = cluster("recover", apart.address, "--cluster", cluster_id)[1]
code, text = cluster("recover", apart.address, "--cluster", cluster_id, "--lost", listing.split()[-1])
need(code == 0, text)
sh(f"ip netns exec {apart.name} nft flush ruleset")
need(until(lambda: others[1].status()["recoveries"] == 1, 20), "the sides have not met")
time.sleep(5)
if not deployed.is_running():
    last = deployed.log().splitlines()[-1]
    # It may have to exit, but nobody has taken its number or removed it.
    end(
        int("another gateway was started" in last or "has removed" in last),
        f"it has exited with {deployed.process.returncode}: {last}",
    )
rooms = working_rooms(deployed, range(16), 10)
end(int(rooms < 16), f"it runs on, and {rooms} of 16 rooms work there")
