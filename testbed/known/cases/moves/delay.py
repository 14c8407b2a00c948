"""delay.py DEVICE MS JITTER_MS: a TUN device that gives each packet back late."""

import fcntl
import heapq
import os
import random
import select
import struct
import sys
import time

tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", sys.argv[1].encode(), 0x1001))
delay, jitter, held = float(sys.argv[2]) / 1000, float(sys.argv[3]) / 1000, []
print(flush=True)
while True:
    select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
    try:
        for _ in range(200):
            heapq.heappush(held, (time.monotonic() + delay + jitter * random.random(), os.read(tun, 2000)))
    except BlockingIOError:
        pass
    while held and held[0][0] <= time.monotonic():
        os.write(tun, heapq.heappop(held)[1])
