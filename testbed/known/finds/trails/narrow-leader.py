#!/usr/bin/env python3
"""One gateway of five loses the packets of over 1,000 bytes that it exchanges with the others. It leads the Raft group."""

from lab import *

SIZE, SECONDS = int(os.environ.get("SIZE", 1000)), int(os.environ.get("LASTS", 30))
gateways, _ = stock_cluster(5)
leader = gateways[gateways[0].status()["leader"] - 1]
narrow = next(it for it in reversed(gateways) if it is not leader) if CONTROL else leader
first, second = [it for it in gateways if it is not narrow and it is not leader][:2]
ada, bo = phone("Ada", first.address, stock=1), phone("Bo", second.address, stock=1)
rooms = [f"r{number}" for number in range(12)]
for number, room in enumerate(rooms):
    ada.join(room, number), bo.join(room, number)
    ada.do(f"tick {room} move 200 1500")
time.sleep(3)
began = time.time()
drop(
    *(
        f"ip {near} {narrow.ip} ip {far} 127.0.0.0/24 meta l4proto udp meta length > {SIZE}"
        for near, far in (("saddr", "daddr"), ("daddr", "saddr"))
    )
)
time.sleep(SECONDS)
waits = [longest_wait(bo.all("message", h=room), began, time.time()) for room in rooms]
print(first.order("status")[1], [round(it, 1) for it in waits], [bool(it.get("readyz")) for it in gateways], sep="\n")
print([line[11:200] for it in gateways for line in it.text().splitlines() if " INFO " not in line][-5:])
stalled = sum(it > 10 for it in waits)
verdict(
    int(stalled > 0),
    f"{stalled} of 12 rooms between two sound gateways stood still for over 10 s, the worst for {max(waits):.1f} of {SECONDS} s",
)
