#!/usr/bin/env python3
"""A phone in 64 rooms, the default limit, joins another as soon as the server has closed one. The control waits for 0.2 s."""

import time

from lab import CONTROL, phone, server, verdict

gateway, refused, TRIALS = server(), [], 30
for trial in range(TRIALS):
    ada, old, new = phone(f"ada{trial}"), 100 + 2 * trial, 101 + 2 * trial
    ada.do(
        *(f"join r{room} {room}" for room in range(63)), f"join match {old}" if CONTROL else f"next match {old} {new}"
    )
    ada.need("entered", nth=64)
    gateway.do(f"close {old}")
    ada.need("ended", h="match")
    if CONTROL:
        time.sleep(0.2)
        ada.do(f"join match+ {new}")
    if not ada.wait("entered", 1, h="match+"):
        refused += ada.all("ended", h="match+")
    ada.do("close")
    ada.wait("closed")
    ada.kill()
verdict(
    1 if refused else 0,
    f"{len(refused)} of {TRIALS} phones in 63 rooms were refused another {refused[0]['end'] if refused else ''}",
)
