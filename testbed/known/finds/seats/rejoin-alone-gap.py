#!/usr/bin/env python3
"""A player who is alone in a room leaves, and joins again from its position. Nothing is said meanwhile. In the control another player stays."""

from lab import CONTROL, phone, server, verdict

gateway, ada, bo = server(), phone("ada"), phone("bo")
if CONTROL:
    bo.join("r", 1)
ada.join("r", 1)
ada.do("say r hello", "leave r")
ada.join("again", 1, ada.need("ended")["pos"])
gap = ada.wait("gap", 1)
verdict(int(bool(gap)), f"the join from the last position gave the gap {gap and gap['cause']}")
