#!/usr/bin/env python3
"""As in the shop, a player who is in no room sends a letter, which rings by `RoomControl`. Her gateway is cut off."""

from lab import *

gateways, addresses = cluster()
ada, bo = phone("Ada", addresses), phone("Bo", addresses[1:])
bo.join("inbox", 2)
if CONTROL:
    ada.join("inbox", 1)
if not (ada.call("ask push 2 first 0") or "").startswith("Ok"):
    verdict(2, "cannot judge: the first letter failed")
drop("ip daddr 127.0.0.1 ip saddr 127.0.0.1 udp dport 4431", "ip daddr 127.0.0.1 ip saddr 127.0.0.1 udp sport 4431")
time.sleep(5)
if gateways[1].call("post 2 the-others-work") != "Ok(())":
    verdict(2, "cannot judge: the other gateways do not work")
answer = ada.call("ask push 2 second 0", 75)
ada.show()
print(gateways[0].text()[-600:])
if answer is None:
    verdict(
        1,
        f"no answer and no error after 75 s, while two gateways work; {len(ada.all('token_asked'))} connection in all",
    )
verdict(0, f"the answer was {answer}")
