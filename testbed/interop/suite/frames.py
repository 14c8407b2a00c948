"""Splits a packet's plaintext into frames (RFC 9000 19, RFC 9221)."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from aioquic.buffer import Buffer

# v: a varint. b: bytes after a varint length. c: bytes after a one-byte length. 8: eight bytes. r: the rest.
LAYOUTS = {
    0x01: ("PING", ""),
    0x04: ("RESET_STREAM", "vvv"),
    0x05: ("STOP_SENDING", "vv"),
    0x06: ("CRYPTO", "vb"),
    0x07: ("NEW_TOKEN", "b"),
    **{0x08 + bits: ("STREAM", ("vv" if bits & 4 else "v") + ("b" if bits & 2 else "r")) for bits in range(8)},
    0x10: ("MAX_DATA", "v"),
    0x11: ("MAX_STREAM_DATA", "vv"),
    0x12: ("MAX_STREAMS", "v"),
    0x13: ("MAX_STREAMS_UNI", "v"),
    0x14: ("DATA_BLOCKED", "v"),
    0x15: ("STREAM_DATA_BLOCKED", "vv"),
    0x16: ("STREAMS_BLOCKED", "v"),
    0x17: ("STREAMS_BLOCKED_UNI", "v"),
    0x18: ("NEW_CONNECTION_ID", "vvc88"),
    0x19: ("RETIRE_CONNECTION_ID", "v"),
    0x1A: ("PATH_CHALLENGE", "8"),
    0x1B: ("PATH_RESPONSE", "8"),
    0x1C: ("TRANSPORT_CLOSE", "vvb"),
    0x1D: ("APPLICATION_CLOSE", "vb"),
    0x1E: ("HANDSHAKE_DONE", ""),
    0x1F: ("IMMEDIATE_ACK", ""),
    0x30: ("DATAGRAM", "r"),
    0x31: ("DATAGRAM", "b"),
    0xAF: ("ACK_FREQUENCY", "vvvv"),
}


@dataclass
class Frame:
    name: str
    fields: list[Any]

    def __str__(self) -> str:
        brief = self.name in ("CRYPTO", "STREAM", "DATAGRAM", "NEW_TOKEN")
        shown = (f"{len(field)} B" if brief and isinstance(field, bytes) else repr(field) for field in self.fields)
        return f"{self.name}({', '.join(shown)})"


def parse_frames(plaintext: bytes) -> Iterator[Frame]:
    reader = Buffer(data=plaintext)
    read: dict[str, Callable[[], int | bytes]] = {
        "v": reader.pull_uint_var,
        "b": lambda: reader.pull_bytes(reader.pull_uint_var()),
        "c": lambda: reader.pull_bytes(reader.pull_uint8()),
        "8": lambda: reader.pull_bytes(8),
        "r": lambda: reader.pull_bytes(len(plaintext) - reader.tell()),
    }
    while not reader.eof():
        kind = reader.pull_uint_var()
        if kind in (0x02, 0x03):
            largest, _delay, ranges = (reader.pull_uint_var() for _ in range(3))
            rest = [reader.pull_uint_var() for _ in range(1 + 2 * ranges + 3 * (kind & 1))]
            yield Frame("ACK", [largest, *rest[:5]])
        elif kind:
            name, layout = LAYOUTS[kind]
            yield Frame(name, [read[letter]() for letter in layout])
