#!/usr/bin/env python3
"""Gateway 1 dies, and is restored from a backup that was made while it was the only voter. Its firewall keeps it from the
other two, and it is restarted a few times before somebody mends that. A match runs on the other two throughout."""

import shutil

from lab import *

RESTARTS = 0 if CONTROL else int(os.environ.get("RESTARTS", 4))
one, two, three = gateways = [Gateway(it, [1, 2, 3], f"--id={it}") for it in (1, 2, 3)]
one.start()
until(lambda: one.get("healthz"), 10, "the gateway has started")
one.order("init")
until(lambda: one.get("readyz"), 20, "it is ready")
one.kill()
shutil.copytree(one.dir, "backup")
for it in gateways:
    it.start()
until(lambda: all(it.get("readyz") for it in gateways) and one.is_whole(3), 40, "the cluster is whole")
for _ in range(int(os.environ.get("DEPLOYS", 0))):
    three.signal(), three.exits(30), three.start()
    until(lambda: three.get("readyz"), 20, "it is ready")
one.kill()
time.sleep(2)
ada, bo = (phone(name, [two.address, three.address], stock=1) for name in ("Ada", "Bo"))
ada.join("match", 7), bo.join("match", 7)
ada.do("tick match move 100")

shutil.rmtree(one.dir)
shutil.copytree("backup", one.dir)
drop(
    *(
        f"ip {near} {one.ip} ip {far} {{ {two.ip}, {three.ip} }} udp sport 4433 udp dport 4433"
        for near, far in (("saddr", "daddr"), ("daddr", "saddr"))
    )
)
for start in range(1 + RESTARTS):
    if start:
        one.kill()
    one.start()
    until(lambda: one.get("readyz"), 5)
print("versions:", two.status()["version"], "in the cluster, and", one.status()["version"], "on the restored disk")
began = time.time()
heal()
time.sleep(15)
for it in gateways:
    print(it.number, it.process.poll(), [line[11:200] for line in it.text().splitlines() if " INFO " not in line][-3:])
    print(it.order("status")[1] if it.process.poll() is None else "")
exited = [it.number for it in (two, three) if it.process.poll() is not None]
wait, gaps = longest_wait(bo.all("message"), began, time.time()), len(bo.all("gap"))
verdict(
    int(bool(exited or gaps or wait > 5)),
    f"once the cut was mended, the sound gateways {exited} exited, and their match stood for {wait:.1f} of 15 s, with {gaps} gaps",
)
