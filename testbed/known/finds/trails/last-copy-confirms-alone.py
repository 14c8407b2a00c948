#!/usr/bin/env python3
"""Of three gateways, 2 is being deployed and 3 is paused for 2 s. Only then is 1 killed, and restarted at once."""

from lab import *

(one, two, three), _ = stock_cluster(3)
# A download or a sleeping phone keeps a drain going for some seconds.
sleeper = phone("Sleeper", two.address, stock=1)
sleeper.join("hall", 8)
ada, bo = phone("Ada", one.address, stock=1), phone("Bo", one.address, stock=1)
ada.join("match", 7)
bo.join("match", 7)
sleeper.signal(signal.SIGSTOP)
cut(bo)
if not CONTROL:
    two.signal()
time.sleep(1)
three.signal(signal.SIGSTOP)
time.sleep(1)
ada.do("pub match move", "decided match")
fate = (ada.wait("fate", 1) or {}).get("fate")
status = one.status()
print(one.order("status")[1])
one.kill()
three.signal(signal.SIGCONT)
one.start()
heal()
until(lambda: bo.all("message") or bo.all("gap"), 30, "Bo has resumed")
ada.show(), bo.show()
is_lost = fate == "Confirmed" and not bo.all("message")
copies = status["shards_by_copies_up"]
verdict(
    int(is_lost),
    f"Ada's move was {fate} with {copies[1]} shards on one copy. After one kill Bo heard {len(bo.all('message'))} moves, and had {len(bo.all('gap'))} gaps",
)
