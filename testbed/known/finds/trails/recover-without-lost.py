#!/usr/bin/env python3
"""A cluster is founded on a slow disk. Its founder is cut off just then, and `recover` is run elsewhere without `--lost`."""

from lab import *

for attempt in range(1 if CONTROL else 3):
    numbers = range(3 * attempt + 1, 3 * attempt + 4)
    one, two, three = gateways = [Gateway(it, numbers, f"--id={it}") for it in numbers]
    one.slow_disk("300ms")
    for it in gateways:
        it.start()
    until(lambda: all(it.get("healthz") for it in gateways), 20, "the gateways have started")
    threading.Thread(target=one.order, args=["init"], daemon=True).start()
    status = until(
        lambda: (it := two.status()).get("voters") and (it["gateways"] or not CONTROL) and it,
        20,
        "there is a voter",
        0.01,
    )
    one.signal(signal.SIGSTOP)
    time.sleep(5.5)
    code, text = two.order("recover", "--cluster", status["cluster"])
    print(status, code, text)
    if two.status()["recoveries"]:
        verdict(1, f"`recover` with no --lost exited with {code}, and said: {text}")
    for it in gateways:
        it.kill()
verdict(0, f"`recover` with no --lost only said: {text}")
