#!/usr/bin/env python3
"""K15. One of three gateways is cut off from the others, and still serves two phones. A copy of its disk starts on another
machine, at another address. One phone changes network and reaches the copy, and then the cut heals. It passes if neither
phone is reset or ended, and the original runs on. In the control the new machine's disk is empty."""

from lab import *

FLAGS = ("--shared-address", SHARED)
g1, g2, original = found(3, *FLAGS)
copy = Gateway(4, g1.seeds, *FLAGS)
route("10.9.0.101", original)
route("10.9.0.102", copy)
stays, roams = Phones("10.9.0.101"), Phones("10.9.0.101")
for phone in stays, roams:
    phone.dial("it", f"{SHARED}:4433", b"E")
    phone.need("it", "dialled")
    need(phone.echoes("it"), "no echo")
if not CONTROL:
    original.pause()
    sh(f"cp -a {original.dir} {copy.dir}")
    original.wake()
original.cut_from([g1, g2, copy])
copy.start()
until(lambda: copy.is_ready() or not copy.is_running(), 15)
time.sleep(3)
need(original.is_running(), "the original has exited behind its cut")
early = sum(any("Reset" in it for it in phone.errors("it")) for phone in (stays, roams) if not phone.echoes("it"))
say(cluster("status", g1.address)[1])
roams.do("rebind 10.9.0.102")
roams.echoes("it", 2)
is_reset = any("Reset" in it for it in roams.errors("it"))
original.cut_from([])
until(lambda: not original.is_running(), 10)
has_echo = stays.echoes("it", 5)
say(roams.errors("it"), stays.errors("it"), *original.log().splitlines()[-3:], sep="\n")
fate = "runs" if original.is_running() else f"exited with {original.process.returncode}"
words = f"{early} of 2 live phones were reset as the copy started, {int(is_reset and not early)} on reaching it; after the heal the original {fate}"
verdict(early > 0 or is_reset or not has_echo or not original.is_running(), words)
