#!/usr/bin/env python3
"""K5. One of four gateways is paused, and its clock stops meanwhile. The other three die and restart, and new members are
greeted by the next logs. Then members of the paused gateway speak, and it wakes. It passes if each new member hears them or
gets an error. In the control the clock runs, under the same shim."""

from lab import *

sh(f"cc -O1 -shared -fPIC {HERE}/stopped-clock.c -o shim.so -ldl")
open("lag", "wb").write(bytes(8))
shim = ["env", f"LD_PRELOAD={TMP}/shim.so", f"CLOCK_LAG={TMP}/lag"]
need(subprocess.run([*shim, "true"]).returncode == 0, "the shim does not work here")
*others, paused = found(4, prepare=lambda all: all[3].prefix.extend(shim))
time.sleep(3)
phones, rooms = Phones(), range(32)
for room in rooms:
    phones.join(f"speaker{room}", paused, room)
phones.need([f"speaker{it}" for it in rooms], "data")
time.sleep(1)

paused.pause()
time.sleep(0.05)
began = time.monotonic_ns()
for it in others:
    it.kill()
for it in others:
    it.start()
need(until(lambda: all(it.get("/healthz")[0] for it in others), 10), "the gateways have not restarted")
time.sleep(4)
for room in rooms:
    phones.join(f"listener{room}", others[0], room)
time.sleep(2)
# The other rooms wait for the paused gateway's copy.
renewed = [it for it in rooms if phones.all(f"listener{it}", "data") and not phones.errors(f"listener{it}")]
need(renewed, "no log has begun again")
# These wait in the paused gateway's socket.
for room in renewed:
    phones.speak(f"speaker{room}", "after the greeting")
    phones.do(f"finish speaker{room}")
time.sleep(0.1)
if not CONTROL:
    with open("lag", "r+b") as lag:
        lag.write((time.monotonic_ns() - began).to_bytes(8, "little"))
paused.wake()
is_heard = lambda room: "after the greeting" in phones.text(f"listener{room}")
is_silent = lambda room: not is_heard(room) and not phones.errors(f"listener{room}")
until(lambda: not any(map(is_silent, renewed)), 8)
paused.kill()
time.sleep(2)
for room in renewed:
    say(
        room,
        phones.all(f"speaker{room}", "delivered"),
        phones.errors(f"speaker{room}")[:1],
        is_heard(room),
        phones.errors(f"listener{room}")[:1],
    )
lost = [it for it in renewed if is_silent(it)]
receipts = sum(phones.all(f"speaker{it}", "delivered") == ["ok"] for it in lost)
verdict(
    bool(lost),
    f"{len(lost)} of {len(renewed)} members of a next log lack a later message with no error ({receipts} were `delivered`); {sum(map(is_heard, renewed))} heard it",
)
