#!/usr/bin/env python3
"""A server asks `player_of` for each of 10 connections every 5 ms, as at each datagram, and is deployed 25 times."""

from lab import *

options = {"beside": 1} if CONTROL else {"beside": 1, "who": 5}
old, ended = server(**options), []
for number in range(10):
    phone(f"P{number}").join("match", 7)
for _ in range(25):
    new = server(**options)
    old.exits(8)
    time.sleep(0.5)
    ended.append(len(new.all("login")))
    old = new
verdict(
    int(any(ended)),
    f"{sum(map(bool, ended))} of 25 take-overs ended connections, and {sum(ended)} phones had to dial and log in again",
)
