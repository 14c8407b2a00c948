#!/usr/bin/env python3
"""K17. A gateway is started with a running gateway's --id, first with a leader and then with none. A phone dials the shared
address, lands on the newcomer, and changes network, so that it reaches the other. It passes if the newcomer accepts nobody,
or the phone is not reset while the newcomer runs. In the control the newcomer's number is free."""

from lab import *

FLAGS = ("--shared-address", SHARED)
g1, g2, g3 = found(3, *FLAGS, prepare=lambda all: [it.flags.append(f"--id={at + 1}") for at, it in enumerate(all)])
time.sleep(3)


def trial(index, wait):
    newcomer = Gateway(index, g1.seeds, *FLAGS, f"--id={index if CONTROL else 2}")
    before, after = f"10.9.0.{100 + index}", f"10.9.0.{150 + index}"
    route(before, newcomer)
    route(after, g2)
    phone = Phones(before)
    newcomer.start()
    until(lambda: newcomer.get("/healthz")[0] or not newcomer.is_running(), 5, 0.01)
    time.sleep(wait)
    phone.dial("ada", f"{SHARED}:4433", b"E")
    seen = "not served"
    if until(lambda: phone.all("ada", "dialled"), 3, 0.01) and phone.echoes("ada", 1):
        time.sleep(0.2)
        phone.do(f"rebind {after}")
        has_echo = phone.echoes("ada", 1)
        is_reset = any("Reset" in it for it in phone.errors("ada")) and newcomer.is_running()
        seen = (
            "RESET while its gateway ran" if is_reset else "went on" if has_echo else f"not reset {phone.errors('ada')}"
        )
    say(index, seen, phone.errors("ada"))
    phone.kill()
    newcomer.process.terminate()
    until(lambda: not newcomer.is_running(), 8)
    newcomer.kill()
    return seen


with_leader = trial(4, 0)
g1.kill()
g3.kill()
without = trial(5, 5)
verdict(
    "RESET" in with_leader + without,
    f"the newcomer's phone, with a leader: {with_leader}; 5 s after a start with no leader: {without}",
)
