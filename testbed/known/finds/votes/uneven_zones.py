#!/usr/bin/env python3
"""Five gateways are in three zones, three of them in one. That zone is lost.

The control never starts that zone's third gateway.
"""

from lab import *

set_up()
zones = "bcaa" if IS_CONTROL else "bcaaa"
gateways = [Gateway(index, ["10.9.0.1:4433"], "--zone", zone) for index, zone in enumerate(zones, 1)]
for it in gateways:
    it.start()
need(
    until(lambda: gateways[0].get("/healthz")[0], 20) and cluster("init", gateways[0].address)[0] == 0,
    "init has failed",
)
need(until(lambda: all(it.is_ready() for it in gateways), 30), "the gateways are not ready")
time.sleep(5)
say("status: %d\n%s" % cluster("status", gateways[0].address))
for it in gateways[2:]:
    it.kill()
time.sleep(5)
rooms = working_rooms(gateways[0], range(16), 10)
end(
    int(rooms < 16),
    f"after the loss of one zone of three, {rooms} of 16 rooms work, and status exits with {cluster('status', gateways[0].address)[0]}",
)
