#!/usr/bin/env python3
"""With no signal an app joins, says a word and closes its session. Its next session enters, and the old signal returns. The control says nothing."""

import time

from lab import CONTROL, cut, heal, phone, server, verdict

gateway, first = server(), phone("ada")
first.join("chat", 2)
cut(first)
first.do("join r 1", *["say r hello"] * (not CONTROL))
time.sleep(0.2)
first.do("close")
time.sleep(0.2)
second = phone("ada")
second.join("r", 1)
time.sleep(1)
heal()
closed = first.need("closed", 20)
end = second.wait("ended", 2)
verdict(
    int(bool(end)),
    f"the closed session's close gave {closed['error'] or 'Ok'}; the next session's room ended as {end and end['end']}",
)
