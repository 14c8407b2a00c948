#!/usr/bin/env python3
"""Four gateways have the first one's name as their seed. That one is scaled in, and its name is deleted. Another restarts."""

from lab import *

set_up()
names = Names({"gw1.example.test": ["10.9.0.1"]})
first, *others = gateways = [Gateway(index, ["gw1.example.test:4433"]) for index in range(1, 5)]
found(gateways)
need(first.stop() == 0, "the first gateway has not stopped")
if not IS_CONTROL:
    names.records.clear()
need(until(lambda: is_whole(others[1], 3), 20), "the cluster of three is not whole")
restarted = others[0]
need(restarted.stop() == 0, "the second gateway has not stopped")
restarted.start()
began = time.monotonic()
if until(restarted.is_ready, 30):
    end(0, f"the restarted gateway was ready after {time.monotonic() - began:.1f} s")
say(restarted.log()[-500:])
say(cluster("status", restarted.address))
rooms = working_rooms(restarted, range(4))
need(restarted.is_running() and others[1].status()["leader"], "a process has ended")
end(
    1,
    f"30 s after a restart on its own disk it has not rejoined, and {rooms} of 4 rooms work there: its seed's name is gone",
)
