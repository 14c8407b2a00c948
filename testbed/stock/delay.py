"""Delays packets between gateways on a TUN device, so that the kernel needs no netem."""

import fcntl
import os
import select
import struct
import time
from collections import deque
from collections.abc import Iterable
from multiprocessing import Process

from rig import network

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def carry(device: int, delay_s: float) -> None:
    os.nice(-20)  # A network does not wait for the gateways' CPU.
    queue = deque[tuple[float, bytes]]()
    while True:
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])
        if select.select([device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            queue.append((time.monotonic() + delay_s, os.read(device, 2048)))


def delay(pairs: Iterable[tuple[int, int]], delay_s: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"slow", IFF_TUN_NO_PI))
    Process(target=carry, args=(device, delay_s), daemon=True).start()
    rules = (f"rule add iif gateway{one} to {network.own_ip(other)} lookup 99" for one, other in pairs)
    network.ip("link set slow up txqueuelen 20000", "route add default dev slow table 99", *rules)
