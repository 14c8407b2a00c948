#!/usr/bin/env python3
"""Three new gateways have each other as seeds, and a deploy tool runs `cluster init` on all three in parallel.

It is a race, so this tries for up to 90 s. The control runs the three commands one after another.
"""

from lab import *

set_up()
seeds = [f"10.8.0.{it}:4433" for it in (1, 2, 3)]
gateways = [Gateway(it, seeds) for it in (1, 2, 3)]
tries = 0
while now() < (20 if CONTROL else 90):
    tries += 1
    [it.start() for it in gateways]
    need(until(lambda: all(it.get("/healthz")[0] for it in gateways), 20), "the gateways have not started")
    need(
        until(lambda: all("no cluster" in cluster("status", it.address)[1] for it in gateways), 10),
        "they do not answer",
    )
    inits = []
    for it in gateways:
        command = [MOORLINE, "cluster", "init", it.address, "--secret-file", "keyring"]
        inits.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        CONTROL and inits[-1].wait()
    words = [it.communicate()[0].strip() for it in inits]
    founders = [gateway for gateway, it in zip(gateways, inits) if it.returncode == 0]
    if len(founders) > 1:
        print(*words, sep="\n")
        time.sleep(5)
        ids = {status["cluster"] for it in gateways if (status := it.status())}
        if len(ids) > 1:
            ada, bob = (Player(name, 7, [it]).entered() for name, it in zip(("Ada", "Bob"), founders))
            ada.say("hello")
            time.sleep(2)
            end(
                1,
                f"try {tries}: {len(founders)} inits exit with 0, and there are {len(ids)} clusters. Ready: {sum(it.is_ready() for it in gateways)} of 3. "
                f"Bob hears {len(bob.heard)} of Ada's 1 line, and she exits with {ada.leave()}",
            )
    for it in gateways:
        it.kill()
        it.wipe()
end(0, f"at most one cluster was founded in each of {tries} tries")
