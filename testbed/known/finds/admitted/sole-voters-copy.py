#!/usr/bin/env python3
"""K15. A copy of a sole voter's disk starts on another machine, at another address, and cannot reach the original.
It passes unless both confirm messages in one room of one cluster. The control has no cut."""

from lab import *

(original,) = found(1)
phones = Phones()
phones.enter("ada", 7, [original])
phones.enter("bo", 7, [original])
phones.need(["ada", "bo"], "entered")
copy = Gateway(2, original.seeds)
original.pause()
sh(f"cp -a {original.dir} {copy.dir}")
original.wake()
if not CONTROL:
    copy.cut_from([original])
copy.start()
until(lambda: copy.is_ready() or not copy.is_running(), 15)
phones.enter("cy", 7, [copy])
phones.enter("di", 7, [copy])
until(lambda: phones.all("cy", "entered") and phones.all("di", "entered"), 5)
phones.do("say ada from-ada", "say cy from-cy")
phones.need("ada", "confirmed")
until(lambda: phones.all("cy", "confirmed"), 5)
time.sleep(2)
views = [it.status() if it.is_running() else None for it in (original, copy)]
say(*views, sep="\n")
is_one_cluster = all(views) and views[0]["cluster"] == views[1]["cluster"]
heard = {name: phones.all(name, "heard") for name in ("bo", "di")}
is_split = bool(is_one_cluster and phones.all("cy", "confirmed") and "from-cy" not in heard["bo"])
copy.cut_from([])
time.sleep(10 if is_split else 0)
say({key: value for key, value in phones.events.items() if key[1] in ("gap", "ended", "heard")})
after = (
    f"10 s after the heal {original.is_running() + copy.is_running()} run"
    if is_split
    else f"{original.is_running() + copy.is_running()} run"
)
verdict(
    is_split,
    f"{'two leaders of one cluster confirmed' if is_split else 'one order'} in room 7: Bo heard {heard['bo']}, Di {heard['di']}; {after}",
)
