#!/usr/bin/env python3
"""A player's message is heard, and its gateway is taken over by a process that has since banned it. The control kicks it instead."""

from lab import CONTROL, phone, server, take_over, verdict

gateway, ada, bo = server(), phone("ada"), phone("bo")
ada.join("r", 1)
bo.join("r", 1)
ada.do("say r hello")
bo.need("message", m="hello")
gateway = take_over(gateway, ban="nobody" if CONTROL else "ada")
gateway.do("kick 1 ada")
end = ada.need("ended")["end"]
ada.do("close")
fate, error, gaps = ada.need("fate")["fate"], ada.need("closed", 15)["error"], bo.all("gap")
if gaps:
    verdict(2, "cannot judge: the log was lost")
verdict(
    0 if fate == "Confirmed" else 1,
    f"a message that was heard is {fate}; the room ended as {end}; close gave {error or 'Ok'}",
)
