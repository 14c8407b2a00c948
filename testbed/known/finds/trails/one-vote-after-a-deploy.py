#!/usr/bin/env python3
"""Of three gateways, 2 is deployed, and 3 stands still for 0.8 s in its drain. Gateway 1 dies for good before 2 is back."""

from lab import *

(one, two, three), _ = stock_cluster(3)
sleeper = phone("Sleeper", two.address, stock=1)
sleeper.join("hall", 8)
ada, bo = (phone(name, three.address, stock=1) for name in ("Ada", "Bo"))
ada.join("match", 7), bo.join("match", 7)
ada.do("tick match move 100")
sleeper.signal(signal.SIGSTOP)
two.signal()
time.sleep(1)
if not CONTROL:
    three.signal(signal.SIGSTOP)
    time.sleep(0.8)
    three.signal(signal.SIGCONT)
sleeper.signal(signal.SIGCONT)
until(lambda: two.process.poll() == 0, 40, "gateway 2 has left")
time.sleep(2)
print(one.order("status")[1])
voters, began = one.status()["voters"], time.time()
one.kill()
two.start()
time.sleep(20)
print(three.order("status")[1])
wait = longest_wait(bo.all("message"), began, time.time())
verdict(
    int(wait > 10),
    f"the cluster had {voters} voters. With two of its three gateways running, a match stood for {wait:.1f} of 20 s",
)
