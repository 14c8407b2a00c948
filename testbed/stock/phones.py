"""Phones on aioquic that talk in Harbor's rooms, and print all that they say and hear. A line of input ends them."""

import json
import random
import selectors
import socket
import struct
import sys
import time
from dataclasses import dataclass

from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from rig.network import FLEET_IP, PORT, own_ip

IP_RECVTTL, SO_TIMESTAMPNS, ROOMS, FIRST_ROOM, TTL_BASE = 12, 35, 31, 1 << 40, 100
selector = selectors.DefaultSelector()


def note(*fields: object) -> None:
    print(json.dumps([time.monotonic(), *fields]))


def message(name: str, count: int) -> bytes:
    text = f"{name} {count} ".encode() * (400 if count % 37 == 36 else 3)
    return len(text).to_bytes(2) + text


@dataclass
class Member:
    name: str
    leaves_at: float
    said: int = 0
    unread: bytes = b""
    is_silent: bool = False


class Phone:
    """By its number it roams, sleeps, dials a gateway's own address, or stays put. It has a lasting and a brief member."""

    def __init__(self, number: int, machines: int) -> None:
        self.number, self.machines, self.kind = number, machines, ["roams", "sleeps", "direct", "stays"][number % 4]
        self.joins = self.server = 0
        self.acts_at = self.slept_at = self.wakes_at = self.heard_at = 0.0
        self.bind()
        self.dial()

    def bind(self) -> None:
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.IPPROTO_IP, IP_RECVTTL, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.bind((f"10.1.{random.randint(1, self.machines)}.{self.number + 1}", 0))
        selector.register(self.socket, selectors.EVENT_READ, self)

    def dial(self) -> None:
        self.peer = own_ip(random.randint(1, self.machines)) if self.kind == "direct" else FLEET_IP, PORT
        settings = QuicConfiguration(alpn_protocols=["harbor/1"], server_name="localhost", cafile="cert.pem")
        self.quic, self.members = QuicConnection(configuration=settings), dict[int, Member]()
        self.quic.connect(self.peer, time.monotonic())
        self.streams, self.is_up, self.gives_up_at = [-1, -1], False, time.monotonic() + 3

    def act(self, now: float, is_over: bool) -> None:
        for slot, stream in enumerate(self.streams):
            if (member := self.members.get(stream)) is None:
                if not is_over:
                    self.joins, self.streams[slot] = self.joins + 1, self.quic.get_next_available_stream_id()
                    name, room = f"{self.number}.{self.joins}", self.number * (1 + slot * 6) % ROOMS
                    self.members[self.streams[slot]] = Member(name, now + (random.uniform(1, 8) if slot else 1e9))
                    self.quic.send_stream_data(self.streams[slot], b"R" + (FIRST_ROOM + room).to_bytes(8))
                    note("join", name, room, self.kind)
            elif not member.is_silent:
                member.is_silent = is_over or now > member.leaves_at
                note("say", member.name, member.said, member.is_silent)
                self.quic.send_stream_data(stream, message(member.name, member.said), member.is_silent)
                member.said += 1
        if self.kind == "roams" and random.random() < 0.08 and now < self.heard_at + 1:
            selector.unregister(self.socket)
            self.socket.close()
            self.bind()
            self.quic.change_connection_id()
        elif self.kind == "sleeps" and random.random() < 0.03 and not is_over and now > self.wakes_at + 8:
            self.slept_at, self.wakes_at = now, now + random.uniform(3, 10)

    def end(self, stream: int, how: str) -> None:
        if member := self.members.pop(stream, None):
            sender = getattr(self.quic._streams.get(stream), "sender", None)
            # What it missed in its sleep is sent again only after a probe timeout, which has grown meanwhile.
            since = (
                min(self.heard_at, self.slept_at)
                if self.heard_at < 2 * self.wakes_at - self.slept_at
                else self.heard_at
            )
            note("end", member.name, how, self.server, since, sender._buffer_start if sender else 0)

    def handle(self, event: events.QuicEvent) -> None:
        if isinstance(event, events.HandshakeCompleted):
            self.is_up = True
        elif isinstance(event, events.ConnectionTerminated):
            for stream in list(self.members):
                self.end(stream, f"closed {event.error_code} {event.reason_phrase}")
            self.is_up, self.gives_up_at = False, time.monotonic() + 0.5
        elif isinstance(event, events.StreamReset) and (member := self.members.get(event.stream_id)):
            self.end(event.stream_id, f"code {event.error_code}")
            if not member.is_silent:
                self.quic.send_stream_data(event.stream_id, b"", True)
        elif isinstance(event, events.StopSendingReceived) and (member := self.members.get(event.stream_id)):
            member.is_silent = True
        elif isinstance(event, events.StreamDataReceived) and (member := self.members.get(event.stream_id)):
            member.unread += event.data
            while len(member.unread) >= (end := 2 + int.from_bytes(member.unread[:2])):
                whole, member.unread = member.unread[:end], member.unread[end:]
                name, count = whole[2:].decode().split()[:2] or ["", "0"]
                note("hear", member.name, name, int(count), not name or whole == message(name, int(count)))
            if event.end_stream:
                self.end(event.stream_id, "cut" if member.unread else "fin")

    def step(self, now: float, is_readable: bool, is_over: bool) -> None:
        data, notes, *_ = self.socket.recvmsg(2000, 64) if is_readable else (b"", [])
        if now < self.wakes_at:
            return
        idle_at = self.quic._close_at
        if data:
            self.quic.receive_datagram(data, self.peer, now)
        if (self.quic.get_timer() or 1e18) <= now:
            self.quic.handle_timer(now)
        for event in list(iter(self.quic.next_event, None)):
            self.handle(event)
        if self.is_up and self.quic._close_event:
            # aioquic tells of it only three probe timeouts later, which a sleep can make minutes.
            self.handle(self.quic._close_event)
        if data and self.quic._close_at != idle_at and not self.quic.is_closing():
            (seconds, nanoseconds), (ttl,) = struct.unpack("qq", notes[0][2]), struct.unpack("i", notes[1][2])
            # Each machine has a TTL of its own, which shows who serves the connection.
            if (server := ttl + 1 - TTL_BASE) != self.server and self.members:
                note("moved", self.number, server)
            self.server, self.heard_at = server, time.monotonic() - time.time() + seconds + nanoseconds / 1e9
        if not self.is_up and now > self.gives_up_at and not is_over:
            self.dial()
        elif self.is_up and now > self.acts_at and not self.quic.is_closing():
            self.acts_at = now + random.uniform(0.05, 0.6)
            self.act(now, is_over)
        for datagram, _ in self.quic.datagrams_to_send(now):
            self.socket.sendto(datagram, self.peer)


def main(first: int, count: int, machines: int) -> None:
    phones, ends_at, due = [Phone(number, machines) for number in range(first, first + count)], 1e18, 0.0
    selector.register(sys.stdin, selectors.EVENT_READ)
    while (now := time.monotonic()) < ends_at and (ends_at == 1e18 or any(it.members for it in phones)):
        for key, _ in selector.select(0.02):
            if key.data:
                key.data.step(time.monotonic(), True, ends_at < 1e18)
            else:
                selector.unregister(sys.stdin)
                ends_at = now + 75
        if now > due:
            due = now + 0.04
            for phone in phones:
                phone.step(time.monotonic(), False, ends_at < 1e18)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
