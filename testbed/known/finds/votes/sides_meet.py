#!/usr/bin/env python3
"""One gateway of three is cut off, and each side takes the other for dead: one runs `remove`, and one `recover`. The sides meet.

The control leaves out the `remove`. A gateway that exits is restarted, as systemd would.
"""

from lab import *

set_up()
seeds = [f"10.9.0.{index}:4433" for index in (1, 2, 3)]
first, second, apart = gateways = [Gateway(index, seeds) for index in (1, 2, 3)]
cluster_id = found(gateways)
need(all(working_rooms(it, range(16), 10) == 16 for it in gateways), "rooms do not work at first")
numbers = [it.row(first.status())["number"] for it in gateways]
sh(
    f"ip netns exec {apart.name} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
    f"add rule ip cut in ip saddr {{ {first.ip}, {second.ip} }} drop'"
)
time.sleep(6.5)
if not IS_CONTROL:
    need(cluster("remove", first.address, numbers[2], "--cluster", cluster_id)[0] == 0, "remove has failed")
code, text = cluster("recover", apart.address, "--cluster", cluster_id, "--lost", f"{numbers[0]},{numbers[1]}")
need(code == 0, text)
sh(f"ip netns exec {apart.name} nft flush ruleset")


def have_met():
    for it in gateways:
        it.is_running() or it.start()
    return all(it.is_ready() and (it.status() or {}).get("recoveries") == 1 for it in gateways)


need(until(have_met, 30, 0.5), "the sides have not met")
time.sleep(30)
rooms = [working_rooms(it, range(100, 116), 10) for it in gateways]
say("status: %d\n%s" % cluster("status", first.address))
line = f"30 s after the sides met, {rooms} of 16 rooms work at the three gateways, and /readyz says {[it.get('/readyz')[0] for it in gateways]}"
end(int(min(rooms) < 16), line)
