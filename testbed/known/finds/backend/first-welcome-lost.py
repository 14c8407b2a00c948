#!/usr/bin/env python3
"""A referee deals once a player has joined. The player's signal is gone for 3 s meanwhile, and its gateway is deployed."""

from lab import *

gateways, addresses = cluster(drain=3)
referee = gateways[2]
referee.join("match", 7)
write("room-7", "slow=300")
ada = phone("Ada", addresses)
ada.need("logged_in")
ada.do("join match 7")
gateways[0].need("admit")
if CONTROL:
    ada.need("entered")
cut(ada)
referee.need("joined", player="Ada")
referee.do("pub match deal")
referee.need("fate", m="deal", fate="Confirmed")
gateways[0].signal()
time.sleep(3.5)
heal()
ada.need("entered", 30)
referee.do("pub match go")
ada.need("message", 30, m="go")
ada.show()
referee.show()
if not (ada.all("message", m="deal") or ada.all("gap") or referee.all("left")):
    verdict(
        1, "the room has Joined(Ada), deal (confirmed) and go. Ada heard only go, with no gap, and the room no Left"
    )
verdict(0, "Ada heard the deal, or somebody was told that she had not")
