#!/usr/bin/env python3
"""A fourth machine's gateway has not joined, since its seed is wrong. A balancer follows the ferries' /readyz, as their guide says.
Phones on TCP must connect. In the control its seed is right."""

from lab import *

set_up()
machines, new = cluster(), Machine(4)
new.start(f"--cluster --shared-address {SHARED} --join 10.9.0.{1 if CONTROL else 77}:4433")
machines.append(new)
for it in machines:
    it.start_ferry()
time.sleep(8)
gateways, ferries = [it.status() for it in machines], [it.status(9101) for it in machines]
balance([it for it, status in zip(machines, ferries) if status == 200])
command = f"printf Ehello | {MOORLINE} connect {SHARED}:4433 --pin cert.pem --tcp-port 443 --no-udp"
dials = [spawn("dials", ["sh", "-c", command]) for _ in range(24)]
failed = sum(dial.wait() != 0 for dial in dials)
say(log("dials"))
verdict(
    int(gateways[3] != 200 and ferries[3] == 200),
    f"/readyz of the gateways {gateways}, and of their ferries {ferries}; {failed} of 24 dials failed",
)
