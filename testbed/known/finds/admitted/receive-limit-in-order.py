#!/usr/bin/env python3
"""K125. A server with a `receive_limit` of 256 KiB reads each stream to its end before the next, and a phone uploads 16 of
100 KB at once. It passes if within 75 s all arrive, or both ends get an error. The control has no limit."""

from lab import *

reader = server("in-order", *([] if CONTROL else [256 << 10]))
phone = Phones()
phone.dial("ada", "127.0.0.1:4433", b"-")
phone.need("ada", "dialled")
phone.do("upload ada 16 100000")
read, failed = lambda: len(reader.all("", "read")), lambda: [it for it in phone.all("ada", "uploaded") if it != "ok"]
is_over = lambda: len(phone.all("ada", "uploaded")) == 16 and (read() == 16 or failed() and reader.all("", "error"))
began = time.time()
has_ended = until(is_over, 75)
warnings = open(reader.log).read().count("WARN")
errors = f"{len(reader.all('', 'error'))} errors and {warnings} warnings at the server, {len(failed() + phone.errors('ada'))} errors at the phone"
verdict(not has_ended, f"after {time.time() - began:.0f} s, {read()} of 16 streams are read, with {errors}")
