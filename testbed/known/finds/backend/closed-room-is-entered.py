#!/usr/bin/env python3
"""A referee closes a match whose player has joined. Her signal is gone for 2 s meanwhile, and her gateway is killed."""

from lab import *

gateways, addresses = cluster()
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
if referee.call("close 7") != "Ok(())":
    verdict(2, "cannot judge: the close failed")
gateways[0].kill()
time.sleep(2)
heal()
ada.need("entered", 30)
ada.do("pub match move", "decided match")
end = ada.wait("ended", 15)
ada.show()
if not end:
    verdict(
        1,
        f"close was Ok after Joined(Ada), but 15 s on she is in the closed room, and her move is {ada.need('fate')['fate']}",
    )
verdict(0, f"Ada's room ended as {end['end']}")
