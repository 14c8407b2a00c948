#!/usr/bin/env python3
"""One worker with a quarter of a core has 4,000 sessions, which for 20 s say eight times as much as usual, as in workloads/surge.toml.

No path fails, so no session may lose its connection, and each must hear something every 3 s. A busy machine is allowed another
second, and 20 connections. The control has no surge.
"""

import os
import time
from pathlib import Path

from lab import CPUS, IS_CONTROL, Lab, metrics, need, ration, verdict

PHONES = 3999


def total(prefix):
    return sum(value for name, value in grown.items() if name.startswith(prefix))


with Lab(1, cpus=lambda _: CPUS[-1:]) as lab:
    crowd = lab.crowd(PHONES, "--size 3 --hz 2.3 --len 60 --factor 8 --threads 2", cpus=CPUS[:-1])
    need("all are in their rooms", lambda: crowd["in_room"] == PHONES)
    ration(lab.gateways[1], 0.25)
    time.sleep(4)
    before = metrics(1)
    Path("calm" if IS_CONTROL else "surge").touch()
    time.sleep(20)
    os.remove("calm" if IS_CONTROL else "surge")
    time.sleep(6)
    grown = metrics(1) - before
    if max(it["lag_ms"] for it in crowd.seconds()) > 1000:
        verdict(2, "cannot judge: the phones themselves were late")
    waited = max(it["quiet_ms"] for it in crowd.seconds()) / 1000
    ended, begun = (
        total("connections_ended_total"),
        total("handshake_failures_total") + total("handshakes_completed_total"),
    )
    verdict(
        int(waited > 4 or ended > 20),
        f"{ended:.0f} connections ended, and a room waited {waited:.1f} s; connected sessions began {begun:.0f} more handshakes,"
        f" and had {total('handshakes_refused_total'):.0f} refusals and {total('retries_sent_total'):.0f} Retries",
    )
