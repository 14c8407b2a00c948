#!/usr/bin/env python3
"""One of three gateways has a disk whose syncs take 350 ms, and the leader is killed. In the control all three are that slow."""

from lab import *

set_up()
gateways = [Gateway(it) for it in (1, 2, 3)]
for it in gateways[0 if IS_CONTROL else 2 :]:
    it.sync_ms = 350
found(gateways)
leader = need(until(lambda: next((it for it in gateways if it.metric("cluster_is_leader")), None), 15), "no leader")
need(IS_CONTROL or leader is not gateways[2], "the slow gateway leads")
witness = next(it for it in gateways if it is not leader)
leader.kill()
began = time.monotonic()
player = Program(
    MOORLINE,
    "room",
    1,
    "--player",
    "Ada",
    "--server",
    witness.address,
    "--pin",
    "cert.pem",
    "--timeout",
    "60s",
    "--log",
    "error",
)
player.tell("hello")
player.process.stdin.close()
if until(lambda: player.process.poll() == 0, 40):
    end(0, f"a line was confirmed {time.monotonic() - began:.1f} s after the kill")
need(all(it.get("/healthz")[0] == 200 for it in gateways if it is not leader), "a survivor is not live")
end(
    1,
    f"no line is confirmed 40 s after one death, and cluster_has_leader is {witness.metric('cluster_has_leader'):.0f}",
)
