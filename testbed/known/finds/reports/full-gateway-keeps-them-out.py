#!/usr/bin/env python3
"""One name stands for three gateways. The second is at its limit of connections, and the third is idle. Ada's gateway, the first, is killed.

In the control Ada has the three addresses as a list.
"""

from lab import *

set_up()
name_them("play.test", ["10.8.0.1", "10.8.0.2", "10.8.0.3"])
gateways, _ = new_cluster(3, lambda index: ["--max-connections", "2"] * (index == 2))
others = [Player(f"p{it}", 8, [gateways[1]]).entered() for it in range(2)]
bob = Player("Bob", 7, [gateways[2]]).entered()
ada = Player("Ada", 7, gateways if CONTROL else ["play.test:4433"]).entered()


def talk(seconds, is_over=lambda: False):
    began = now()
    while now() - began < seconds and not is_over():
        ada.say()
        bob.say()
        time.sleep(0.2)
    return now() - began


talk(2)
need(bob.heard and gateways[0].metric("connections") == 1, "Ada is not on the first gateway")
gateways[0].kill()
talk(0.5)
heard = len(bob.heard)
waited = talk(60, lambda: len(bob.heard) > heard)
need(gateways[2].is_ready() and bob.is_running(), "the third gateway does not work")
print(*[line for _, line in ada.notes + bob.notes], gateways[1].log().splitlines()[-1], sep="\n")
if len(bob.heard) == heard:
    end(
        1,
        "60 s after the kill Ada is still out of her room: she dials only the full gateway, and the third is ready and has one connection",
    )
end(0, f"Ada is back after {waited + 0.5:.1f} s")
