#!/usr/bin/env python3
"""K128. A host that is no member, and has no keyring, has seen one control datagram: it is a stale seed of one gateway. It
sends that datagram to the leader, up to a million times a second for 4 s. It passes if no gateway is called
silent, and the plan stays. The control sends as many with another tag, which the socket's filter drops."""

import socket
import struct

from lab import *

RATE, SECONDS, BATCH, UDP_SEGMENT = 1_000_000, 4, 60, 103
seed = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
seed.bind(("10.9.0.254", 4433))
seed.settimeout(10)
gateways = found(3, prepare=lambda all: all[2].flags.append("--join=10.9.0.254:4433"))
datagram = bytearray(seed.recv(2000))
need(datagram[1:5] == b"ctrl", "the seed got no control datagram")
seed.close()
datagram[5] ^= CONTROL
time.sleep(2)
target = need(next((it for it in gateways if it.metric("cluster_is_leader")), None), "no leader")
watcher = next(it for it in gateways if it is not target)
before = need(is_whole(watcher, 3), "the cluster is not whole")

sender, sent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0
segments = [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", len(datagram)))]
marks = [len(it.log()) for it in gateways]
began, batch = time.monotonic(), bytes(datagram) * BATCH
while (spent := time.monotonic() - began) < SECONDS:
    if sent > spent * RATE:
        time.sleep(0.001)
        continue
    sender.sendmsg([batch], segments, 0, (target.ip, 4433))
    sent += BATCH
time.sleep(1)
after = need(until(watcher.status, 5), "no status")
drops = subprocess.run(
    ["nsenter", f"--net=/run/netns/{target.name}", "nstat", "-asz", "UdpRcvbufErrors"], capture_output=True, text=True
).stdout.split()[-2]
news = [line for it, mark in zip(gateways, marks) for line in it.log()[mark:].splitlines()]
say(*news[:20], sep="\n")
silent, changes = sum("is now Silent" in it for it in news), after["version"] - before["version"]
words = (
    f"at {sent // SECONDS} datagrams a second, {drops} overflowed; a healthy gateway was called silent {silent} times"
)
verdict(silent > 0 or changes > 0, f"{words}, and the plan changed {changes} times")
