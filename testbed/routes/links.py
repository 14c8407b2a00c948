"""A phone's Wi-Fi and cellular networks, played between TUN devices, so that the kernel needs no netem."""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import subprocess
import time
from dataclasses import dataclass
from multiprocessing import Pipe, Process
from multiprocessing.connection import Connection

GATEWAY_V4 = "10.9.0.1"
GATEWAY_V6 = "fd09::1"
# Each device's addresses are 10.N.0.1 and fd0N::1.
NUMBERS = {"wifi": 1, "cell": 2, "wan": 9}
# From <linux/if_tun.h>.
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


@dataclass(frozen=True)
class Link:
    rtt_ms: float
    loss: float = 0
    # What it drops, of "up", "down", "udp", "ipv4" and "ipv6".
    drops: tuple[str, ...] = ()


def add_device(name: str, namespace: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    subprocess.run(["ip", "link", "set", name, "netns", namespace], check=True)
    number = NUMBERS[name]
    script = f"""link set lo up
        link set {name} addrgenmode none
        link set {name} up txqueuelen 5000
        address add 10.{number}.0.1/32 dev {name}
        address add fd0{number}::1/128 dev {name} nodad
        route add 0.0.0.0/0 dev {name} metric {number}
        route add ::/0 dev {name} metric {number}
        """
    subprocess.run(["ip", "-netns", namespace, "-batch", "-"], input=script, text=True, check=True)
    return device


def carry(devices: dict[str, int], orders: Connection) -> None:
    """Answers each new set of links with the bytes that each network has been offered so far."""
    links: dict[str, Link] = {}
    offered = dict.fromkeys(NUMBERS, 0)
    names = {number: name for name, number in NUMBERS.items()}
    on_the_way: list[tuple[float, int, int, bytes]] = []
    order = itertools.count()
    while True:
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            os.write(*heapq.heappop(on_the_way)[2:])
        wait = max(0, on_the_way[0][0] - time.monotonic()) if on_the_way else None
        ready = select.select([*devices.values(), orders.fileno()], [], [], wait)[0]
        if orders.fileno() in ready:
            links |= orders.recv()
            orders.send(offered)
        for name in (name for name, device in devices.items() if device in ready):
            packet = os.read(devices[name], 2048)
            version, protocol, to = ("ipv6", 6, 25) if packet[0] >> 4 == 6 else ("ipv4", 9, 17)
            way, network = ("down", names.get(packet[to], "")) if name == "wan" else ("up", name)
            kind = {6: "tcp", 17: "udp"}.get(packet[protocol])
            if not kind or not (link := links.get(network)):
                continue
            offered[network] += len(packet)
            if {way, version, kind}.isdisjoint(link.drops) and random.random() >= link.loss:
                far_end = devices[network if way == "down" else "wan"]
                heapq.heappush(on_the_way, (time.monotonic() + link.rtt_ms / 2000, next(order), far_end, packet))


class Links:
    """Makes the namespaces `phone` and `gateway`, and joins them in a process of its own."""

    def __init__(self) -> None:
        for namespace in ("phone", "gateway"):
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            settings = [f"net.ipv4.conf.{name}.rp_filter=0" for name in ("all", "default")]
            subprocess.run(["ip", "netns", "exec", namespace, "sysctl", "-q", *settings], check=True)
        devices = {name: add_device(name, "gateway" if name == "wan" else "phone") for name in NUMBERS}
        self._orders, theirs = Pipe()
        Process(target=carry, args=(devices, theirs), daemon=True).start()

    def set(self, **links: Link) -> dict[str, int]:
        """Changes these networks, and returns the bytes that each has been offered so far."""
        self._orders.send(links)
        offered: dict[str, int] = self._orders.recv()
        return offered
