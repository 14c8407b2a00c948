#!/usr/bin/env python3
"""A running gateway's machine gets another IP address. Later another gateway crashes and restarts.

In one cluster of five the leader's address changes, and in another a follower's. A gateway that exits is restarted, as systemd would.
"""

from lab import *

set_up()
faults = []
for base, who in (0, "leader"), (10, "follower"):
    seeds = [f"10.9.0.{base + index}:4433" for index in range(1, 6)]
    gateways = [Gateway(base + index, seeds) for index in range(1, 6)]
    found(gateways)
    leader = need(leader_of(gateways), "no leader")
    followers = [it for it in gateways if it is not leader]
    moved, crashed, bystander = leader if who == "leader" else followers[0], followers[1], followers[2]
    need(working_rooms(moved, range(16), 10) == 16, "rooms do not work at first")
    if not IS_CONTROL:
        moved.move_to(f"10.9.0.{base + 100}")
    time.sleep(5)
    crashed.kill()
    crashed.start()

    def is_mended():
        for it in gateways:
            it.is_running() or it.start()
        return all(it.is_ready() for it in gateways) and is_whole(bystander, 5)

    is_whole_again = until(is_mended, 25, 0.5)
    rooms = [working_rooms(it, range(16), 10) for it in (bystander, moved)]
    say(
        f"the {who}: rooms that work at a bystander and at that gateway: {rooms} of 16. /readyz there: {moved.get('/readyz')[0]}"
    )
    for it in bystander, moved:
        say(it.name, "status: %d\n%s" % cluster("status", it.address))
    if not is_whole_again or min(rooms) < 16:
        faults.append(
            f"{who}'s: {rooms[0]} and {rooms[1]} of 16 rooms work, restarted gateway {'' if crashed.is_ready() else 'not '}ready"
        )
    for it in gateways:
        it.kill()
end(1, "; ".join(faults)) if faults else end(0, "both clusters are whole, and all rooms work")
