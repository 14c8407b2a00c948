#!/usr/bin/env python3
"""Sessions on a shared address offer 400 KB/s, and are slowed to the 256 KiB/s that they may publish. Their gateway evacuates."""

from lab import *

set_up()
gateways = [Served(it, "--handles", "--deadline-s", "12") for it in (1, 2, 3)]
found(gateways)
balance(gateways[:1])
phones = Phones(f"--sessions 4 --room-size 2 --echo 100 --size 20000 --every-ms {200 if IS_CONTROL else 50}")
time.sleep(3)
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
        f"{ended} of 4 connections were drained in place of moving, {cut} parked streams were cut, and the stop took {took:.0f} s",
    )
end(0, f"all 4 connections moved with their streams, and the stop took {took:.1f} s")
