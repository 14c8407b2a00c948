#!/usr/bin/env python3
"""Three gateways get SIGTERM at one moment, while players are connected to the first. All exit with 0. The other two are started again.

The control has no players.
"""

from lab import *

ROUNDS = 4
set_up()
gateways, _ = new_cluster(3)
first, *others = gateways
failed = 0
for round in range(ROUNDS):
    both = pairs(gateways, [] if CONTROL else [round + 1])
    need(working(both, "before", 20) == len(both), "the room does not work")
    time.sleep(1)
    need(first.status()["voters"] == 3, "there are not three voters")
    began, took = now(), {}
    [it.process.terminate() for it in gateways]
    until(
        lambda: (
            [took.setdefault(it.name, f"{now() - began:.1f} s") for it in gateways if not it.is_running()]
            and len(took) == 3
        ),
        60,
    )
    need(all(it.process.poll() == 0 for it in gateways), "the stop was not clean")
    [player.process.kill() for pair in both for player in pair]

    [it.start() for it in others]
    is_back = until(lambda: all(it.is_ready() for it in others), 12)
    say(f"exits after {took}, and the two are {'' if is_back else 'not '}ready")
    if not is_back:
        failed += 1
        print(cluster("status", others[0].address)[1])
        print(*[line for line in others[0].log().splitlines() if "no leader" in line][-1:])
    first.start()
    need(until(lambda: is_whole(gateways), 30), "the three are not whole")
if failed:
    end(
        1,
        f"in {failed} of {ROUNDS} clean stops of all together, two of the three gateways could not start the cluster again",
    )
end(0, f"two of the three gateways started the cluster again after each of {ROUNDS} stops")
