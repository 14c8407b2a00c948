#!/usr/bin/env python3
"""A phone publishes three messages and closes, and its join is denied. The control is admitted."""

from lab import CONTROL, phone, server, verdict

gateway, bo = server(ban="nobody" if CONTROL else "ada"), phone("bo")
bo.join("r", 1)
ada = phone("ada")
ada.do("join r 1", "say r one", "say r two", "say r three", "close")
error = ada.need("closed", 15)["error"]
bo.wait("message", 1, nth=3)
heard, fates = len(bo.all("message")), [it["fate"] for it in ada.all("fate")]
verdict(
    1 if heard < 3 and not error else 0, f"close gave {error or 'Ok'}; {heard} of 3 were heard, with the fates {fates}"
)
