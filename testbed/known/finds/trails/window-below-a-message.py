#!/usr/bin/env python3
"""A server has `stream_window_max` at 48 KiB. A phone publishes 60,000 bytes, which rooms allow, and then a short message."""

from lab import *

gateway = server(**({} if CONTROL else {"window_max": 48 << 10}))
ada, bo = phone("Ada"), phone("Bo")
ada.join("match", 7), bo.join("match", 7)
ada.do("pub match long 60000", "pub match short", "decided match")
ada.wait("fate", 45, 2)
ada.show(), print(gateway.text())
fates, ends = [it["fate"] for it in ada.all("fate")], ada.all("ended") + ada.all("session_ended")
verdict(
    int(len(fates) < 2 and not ends),
    f"within 45 s Ada had the fates {fates}, {len(ends)} errors and {len(ada.all('away'))} redials, and Bo heard {len(bo.all('message'))} of 2",
)
