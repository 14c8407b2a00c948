"""Decrypts a relay's record with the TLS key log, using aioquic's ciphers, so that no stack is taken at its word."""

import copy
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from aioquic._crypto import CryptoError
from aioquic.buffer import Buffer, BufferReadError
from aioquic.quic.crypto import CryptoContext, CryptoPair, apply_key_phase, next_key_phase
from aioquic.tls import CipherSuite, ServerHello, pull_server_hello

from .frames import Frame, parse_frames
from .relay import Datagram, Side

LONG_KINDS = ("Initial", "0-RTT", "Handshake", "Retry")
SECRET_LABELS = {"Handshake": "HANDSHAKE_TRAFFIC_SECRET", "1-RTT": "TRAFFIC_SECRET_0"}
HELLO_RANDOM = slice(6, 38)


@dataclass
class Packet:
    datagram: Datagram
    kind: str
    destination: bytes
    source: bytes | None
    frames: list[Frame]
    number: int | None = None
    """None if it did not decrypt."""
    generation: int = 0
    """How many key updates its keys are past."""


class Wire:
    """All packets of one connection, as they were sent."""

    def __init__(self, record: list[Datagram], key_log: str) -> None:
        self.record = record
        self.packets: list[Packet] = []
        entries = (line.split() for line in key_log.splitlines())
        self._secrets = {(label, bytes.fromhex(random)): bytes.fromhex(secret) for label, random, secret in entries}
        self._keys: dict[tuple[Side, str], list[CryptoContext]] = defaultdict(list)
        self._numbers: dict[tuple[Side, str], int] = defaultdict(int)
        self._id_lengths = dict.fromkeys(Side, 0)
        self._hellos = {side: bytearray(1 << 16) for side in Side}
        for datagram in record:
            # A stateless reset may be shorter than a header.
            with suppress(BufferReadError):
                self._split(datagram)

    def sent_by(self, sender: Side, kind: str = "1-RTT") -> list[Packet]:
        return [packet for packet in self.packets if packet.datagram.sender is sender and packet.kind == kind]

    def frames(self, sender: Side, name: str) -> Iterator[tuple[Packet, Frame]]:
        packets = (packet for packet in self.packets if packet.datagram.sender is sender)
        return ((packet, frame) for packet in packets for frame in packet.frames if frame.name == name)

    def server_hello(self) -> ServerHello:
        """The last one, if a HelloRetryRequest came first."""
        messages = bytes(self._hellos[Side.SERVER])
        second = messages[4 + int.from_bytes(messages[1:4]) :]
        return pull_server_hello(Buffer(data=second if second[0] else messages))

    def trace(self) -> str:
        lines = []
        for packet in self.packets:
            datagram = packet.datagram
            fate = "" if datagram.delivered == datagram.sent else "CORRUPTED " if datagram.delivered else "DROPPED "
            lines.append(
                f"{datagram.time - self.record[0].time:7.3f} {datagram.sender} #{datagram.index} path {datagram.path}"
                f" {len(datagram.sent)} B {fate}{packet.kind} {packet.number} keys {packet.generation}"
                f" {(packet.source or b'').hex()[:8]}>{packet.destination.hex()[:8]}: {' '.join(map(str, packet.frames))}\n"
            )
        return "".join(lines)

    def _split(self, datagram: Datagram) -> None:
        reader, size = Buffer(data=datagram.sent), len(datagram.sent)
        # Some stacks pad a datagram with zeros after its last packet.
        while any(datagram.sent[reader.tell() :]):
            start, first = reader.tell(), reader.pull_uint8()
            source = None
            if first & 0x80:
                kind = LONG_KINDS[first >> 4 & 3] if reader.pull_uint32() == 1 else "other version"
                destination = reader.pull_bytes(reader.pull_uint8())
                source = reader.pull_bytes(reader.pull_uint8())
                if kind == "Initial":
                    reader.pull_bytes(reader.pull_uint_var())
                end = size if kind in ("Retry", "other version") else reader.pull_uint_var() + reader.tell()
            else:
                kind, destination, end = "1-RTT", reader.pull_bytes(self._id_lengths[datagram.sender.other]), size
            packet = Packet(datagram, kind, destination, source, [])
            self._decrypt(packet, datagram.sent[start:end], reader.tell() - start)
            if source is not None and packet.number is not None:
                self._id_lengths[datagram.sender] = len(source)
            self.packets.append(packet)
            reader.seek(end)

    def _decrypt(self, packet: Packet, protected: bytes, number_offset: int) -> None:
        space = packet.datagram.sender, packet.kind
        keys = self._keys[space]
        for attempt in range(2):
            for generation, context in reversed(list(enumerate(keys))):
                with suppress(CryptoError):
                    _, plaintext, number, updated = context.decrypt_packet(
                        protected, number_offset, self._numbers[space]
                    )
                    if updated:
                        keys.append(copy.copy(context))
                        apply_key_phase(keys[-1], next_key_phase(context), "")
                    self._numbers[space] = packet.number = number
                    packet.generation = generation + updated if packet.kind == "1-RTT" else 0
                    packet.frames = list(parse_frames(plaintext))
                    self._collect_hello(packet)
                    return
            if attempt == 0:
                self._derive_keys(packet)

    def _derive_keys(self, packet: Packet) -> None:
        sender = packet.datagram.sender
        if packet.kind == "Initial" and sender is Side.CLIENT:
            # A Retry changes the Initial keys.
            pair = CryptoPair()
            pair.setup_initial(packet.destination, is_client=True, version=1)
            self._keys[Side.CLIENT, "Initial"].append(pair.send)
            self._keys[Side.SERVER, "Initial"].append(pair.recv)
        elif not self._keys[sender, packet.kind]:
            label = f"{sender.upper()}_{SECRET_LABELS.get(packet.kind)}"
            secret = self._secrets.get((label, bytes(self._hellos[Side.CLIENT][HELLO_RANDOM])))
            if secret and self._hellos[Side.SERVER][0]:
                context = CryptoContext()
                context.setup(cipher_suite=CipherSuite(self.server_hello().cipher_suite), secret=secret, version=1)
                self._keys[sender, packet.kind].append(context)

    def _collect_hello(self, packet: Packet) -> None:
        for frame in packet.frames:
            if packet.kind == "Initial" and frame.name == "CRYPTO":
                offset, data = frame.fields
                self._hellos[packet.datagram.sender][offset : offset + len(data)] = data
