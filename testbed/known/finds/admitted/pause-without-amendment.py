#!/usr/bin/env python3
"""K11. A service passes a count in `pause` and has no `amendment`. Ten uploads are delivered, and are counted in their
handlers' last calls. It passes if the successor has the count, or the hand-over is not called complete. In the control the
phones close before the take-over."""

from lab import *

old, phones, names = server(program="admitted-unamended"), Phones(), [f"p{it}" for it in range(10)]
for name in names:
    phones.dial(name, "127.0.0.1:4433", b"a line\n")
phones.need(names, "dialled")
phones.do(*(f"finish {it}" for it in names))
phones.need(names, "delivered")
delivered = sum(phones.all(it, "delivered") == ["ok"] for it in names)
if CONTROL:
    phones.do(*(f"close {it}" for it in names))
    phones.need(names, "closed")
    time.sleep(1)
new = server(program="admitted-unamended")
old.need("", "handed_over")
phones.dial("asker", "127.0.0.1:4433", b"?")
phones.need("asker", "data")
count, is_complete = int(phones.text("asker")), old.all("", "handed_over") == ["true"]
verdict(
    is_complete and count < delivered,
    f"{delivered} uploads were delivered, the successor counts {count}, and is_complete is {is_complete}",
)
