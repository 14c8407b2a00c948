#!/usr/bin/env python3
"""Sessions on a shared address ask 20 times a second, and the game's database takes 80 ms. Their gateway evacuates."""

from lab import *

set_up()
gateways = [Served(it, "--handles", "--request-ms", "80", "--deadline-s", "12") for it in (1, 2, 3)]
found(gateways)
balance(gateways[:1])
phones = Phones(f"--sessions 6 --echo 100 --request-ms {400 if IS_CONTROL else 50}")
time.sleep(1)
began = time.monotonic()
gateways[0].signal()
time.sleep(0.3)
balance(gateways[1:])
need(until(lambda: not gateways[0].is_running(), 60), "the gateway has not stopped")
took = time.monotonic() - began
time.sleep(1)
counts = phones.finish()
ended, cut = counts.get("session_redialled", 0), counts.get("echo_failed", 0)
if ended or cut:
    end(
        1,
        f"{ended} of 6 connections were drained in place of moving, {cut} parked streams were cut, and the stop took {took:.0f} s",
    )
end(0, f"all 6 connections moved with their streams, and the stop took {took:.1f} s")
