#!/usr/bin/env python3
"""K4. A speaker's words are delivered, and its handler stays behind in a take-over. The old process is killed while that
handler's last call stores them, before it has published them. It passes if the listener, whose connection has passed,
hears them or gets an error. The control does not kill."""

from lab import *

old, phones = server("chat"), Phones()
phones.dial("listener", "127.0.0.1:4433", b"L")
phones.need("listener", "data")
phones.dial("speaker", "127.0.0.1:4433", b"last words")
phones.need("speaker", "dialled")
phones.do("finish speaker")
until(lambda: phones.all("speaker", "delivered"), 3)
new = server("chat")
old.need("", "storing")
if not CONTROL:
    old.kill()
is_heard = lambda: "last words" in phones.text("listener")
until(lambda: is_heard() or phones.errors("listener"), 15)
receipt, errors = phones.all("speaker", "delivered"), phones.errors("listener")
say(open(new.log).read())
is_silent = receipt == ["ok"] and not is_heard() and not errors
verdict(
    is_silent,
    f"the speaker's `delivered` gave {receipt}; the listener heard {'them' if is_heard() else 'nothing in 15 s'}, with errors {errors}",
)
