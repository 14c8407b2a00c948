#!/usr/bin/env python3
"""`admit` denies one resume. The player is let in again, and joins from the position that its room ended at. The control kicks it instead."""

import time

from lab import CONTROL, cut, heal, phone, server, verdict

gateway, ada, bo = server(), phone("ada"), phone("bo")
bo.join("r", 1)
ada.join("r", 1, "now", "silence_ms=500")
bo.do("say r first")
ada.need("message", m="first")
cut(ada)
ada.do("say r hello")
ada.need("away")
time.sleep(1)
gateway.do("ban ada", *["kick 1 ada"] * CONTROL)
gateway.sync()
bo.do("flood r m 10 0 0", "decided r")
bo.need("flooded")
bo.do("decided r")
bo.need("fate", m="m9", fate="Confirmed")
heal()
end = ada.need("ended", 20)
gateway.do("unban ada")
gateway.sync()
ada.join("again", 1, end["pos"])
bo.do("say r last")
ada.need("message", m="last")
heard, gaps = [it["m"] for it in ada.all("message")], ada.all("gap")
missed = [f"m{n}" for n in range(10) if f"m{n}" not in heard]
verdict(
    1 if missed and not gaps else 0,
    f"the room ended as {end['end']}; joined from its position: missed {len(missed)} of 10 confirmed messages, with {len(gaps)} gaps",
)
