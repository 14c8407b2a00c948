#!/usr/bin/env python3
"""One of three gateways has a disk whose syncs take 3 s, or $SYNC_MS. Once it is back and the cluster is whole, the leader is killed.
It passes if the other two confirm messages again within 100 s. In the control the syncs take 1 s."""

from lab import *

SYNC_MS = 1000 if CONTROL else int(os.environ.get("SYNC_MS", 3000))
gateways = found(3)
slow = next(it for it in gateways if not it.metric("cluster_is_leader"))
slow.kill()
slow.prefix = ["strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fdatasync"]
slow.prefix += ["-e", f"inject=fdatasync:delay_enter={SYNC_MS}ms"]
slow.start()
need(until(lambda: slow.is_ready() and is_whole(slow, 3), 90, 0.5), "the cluster is not whole again")
leader = need(next((it for it in gateways if it is not slow and it.metric("cluster_is_leader")), None), "no leader")
fast = next(it for it in gateways if it not in (slow, leader))
phones, names = Phones(), [f"player{room}" for room in range(4)]
for room, name in enumerate(names):
    phones.enter(name, room, [fast])
phones.need(names, "entered")
leader.kill()
began = time.time()
phones.do(*(f"say {name} hello" for name in names))
works = until(lambda: all(phones.all(name, "confirmed") for name in names), 100)
say(cluster("status", fast.address)[1], fast.log()[-600:], slow.log()[-600:], sep="\n")
verdict(not works, f"with syncs of {SYNC_MS} ms, rooms work: {works}, {time.time() - began:.0f} s after the kill")
