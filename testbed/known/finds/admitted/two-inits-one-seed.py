#!/usr/bin/env python3
"""Three gateways have the first as their one seed. `init` is run on the other two at once, and in the control 3 s apart."""

from concurrent.futures import ThreadPoolExecutor

from lab import *

g1, g2, g3 = gateways = [Gateway(index, ["10.9.0.1:4433"]).start() for index in (1, 2, 3)]
need(until(lambda: all(it.get("/healthz")[0] for it in gateways), 20), "the gateways have not started")
time.sleep(1)
with ThreadPoolExecutor() as pool:
    first = pool.submit(cluster, "init", g2.address)
    time.sleep(3 if CONTROL else 0)
    say(cluster("init", g3.address), first.result())
until(lambda: all(it.is_ready() for it in gateways), 20)
ids = {(it.status() or {}).get("cluster") for it in gateways} - {None}
verdict(len(ids) > 1, f"{len(ids)} clusters, and {sum(it.is_ready() for it in gateways)} of 3 gateways are ready")
