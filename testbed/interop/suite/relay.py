"""The path between a client and a server: it delays, drops, corrupts and readdresses datagrams, and records them all."""

import selectors
import socket
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from typing import Any

MTU = 1500
BUFFER_BYTES = 4 << 20
PROBE_PATH = -1
PROBE_VERSION = bytes.fromhex("1a2a3a4a")


class Side(StrEnum):
    CLIENT = "client"
    SERVER = "server"

    @property
    def other(self) -> "Side":
        return Side.SERVER if self is Side.CLIENT else Side.CLIENT


@dataclass
class Datagram:
    time: float
    sender: Side
    index: int
    """How many its sender had sent before."""
    path: int
    """Which of the client's addresses, as the server sees them, it came from or went to."""
    sent: bytes
    delivered: bytes | None


Impairment = Callable[[Datagram], None]
"""May change `delivered`."""


def front_host(server: tuple[str, int]) -> str:
    """An address that only this server's relays have, so that strays for a port's last owner cannot pass for a client."""
    host, port = server
    return host if ":" in host else f"127.1.{port >> 8}.{port & 0xFF}"


class Relay:
    """Carries one connection. Like a NAT, it forgets the client's old address as soon as there is a new one."""

    def __init__(self, server: tuple[str, int], delay: float, impair: Impairment | None) -> None:
        self.record: list[Datagram] = []
        self._server, self._delay, self._impair = server, delay, impair
        self._selector = selectors.DefaultSelector()
        self._front = self._open(front_host(server), None)
        self._backs: list[socket.socket] = []
        self._clients: list[Any] = []
        self._probe_back = self._open(server[0], PROBE_PATH)
        self._prober: Any = None
        self._rebinds: dict[int, str] = {}
        self._counts: Counter[Side] = Counter()
        self._travelling: deque[Datagram] = deque()
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    @property
    def address(self) -> tuple[str, int]:
        host, port, *_ = self._front.getsockname()
        return host, port

    @property
    def client_host(self) -> str:
        return str(self._clients[-1][0])

    def rebind(self, host: str, after: int) -> None:
        """Gives the client a new port on `host` once it has sent `after` more datagrams."""
        self._rebinds[self._counts[Side.CLIENT] + after] = host

    def close(self) -> None:
        self._stopping.set()
        self._thread.join()
        for opened in (self._front, self._probe_back, *self._backs):
            opened.close()
        self._selector.close()

    def _open(self, host: str, path: int | None) -> socket.socket:
        opened = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
        opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
        opened.bind((host, 0))
        self._selector.register(opened, selectors.EVENT_READ, (opened, path))
        return opened

    def _run(self) -> None:
        while not self._stopping.is_set():
            for key, _ in self._selector.select(0.001 if self._travelling else 0.02):
                self._take(*key.data)
            while self._travelling and self._travelling[0].time + self._delay <= time.monotonic():
                self._deliver(self._travelling.popleft())

    def _take(self, source: socket.socket, path: int | None) -> None:
        data, address = source.recvfrom(65_536)
        sender = Side.CLIENT if path is None else Side.SERVER
        if path == PROBE_PATH or (path is None and data[0] & 0x80 and data[1:5] == PROBE_VERSION):
            self._pass_probe(sender, data, address)
            return
        if path is None:
            if address not in self._clients:
                self._clients.append(address)
                self._backs.append(self._open(self._server[0], len(self._backs)))
            elif address != self._clients[-1]:
                return
            if host := self._rebinds.get(self._counts[sender]):
                self._backs.append(self._open(host, len(self._backs)))
            path = len(self._backs) - 1
        elif address[:2] != self._server:
            return
        passes = path == len(self._backs) - 1 and len(data) <= MTU - (48 if ":" in address[0] else 28)
        datagram = Datagram(time.monotonic(), sender, self._counts[sender], path, data, data if passes else None)
        self._counts[sender] += 1
        if passes and self._impair:
            self._impair(datagram)
        self.record.append(datagram)
        self._travelling.append(datagram)

    def _pass_probe(self, sender: Side, data: bytes, address: object) -> None:
        """Moorline's client asks from a second port whether the server answers at all. That is no move."""
        datagram = Datagram(time.monotonic(), sender, -1, PROBE_PATH, data, data)
        if self._impair:
            self._impair(datagram)
        if datagram.delivered and sender is Side.CLIENT:
            self._prober = address
            self._probe_back.sendto(data, self._server)
        elif datagram.delivered and address == self._server:
            self._front.sendto(data, self._prober)

    def _deliver(self, datagram: Datagram) -> None:
        if datagram.delivered is None:
            return
        if datagram.sender is Side.CLIENT:
            self._backs[datagram.path].sendto(datagram.delivered, self._server)
        else:
            self._front.sendto(datagram.delivered, self._clients[-1])
