"""The bytes that each stream should carry, worked out from its header."""

import struct
from collections.abc import Iterator

from .record import Events, Lane, Stream

TICK_BYTES = 48
MESSAGE_BYTES = 14
JOINED = b"\0\0"


def pattern(length: int) -> bytes:
    return (bytes(range(251)) * (length // 251 + 1))[:length]


def verbatim(events: Events) -> bytes:
    return bytes.fromhex("".join(event["hex"] for event in events.named("got")))


def upstream(lane: Lane, stream: Stream) -> bytes:
    """All that the phone's send calls accepted."""
    start, length = stream.client.first("pad").get("start", 0), stream.client.total("sent")
    body = lane.pad[start : start + length]
    return (stream.header + body + lane.pad[: length - len(body)])[:length]


def downstream(lane: Lane, stream: Stream) -> bytes:
    """The whole answer, on the kinds of stream where it can be known."""
    if stream.kind == "E":
        return upstream(lane, stream)[1:]
    answered = stream.kind in "DC" or (stream.kind == "X" and lane.recorded)
    return pattern(int.from_bytes(stream.header[1:]) if answered else 0)


def records(events: Events, size: int, skip: int = 0) -> Iterator[tuple[bytes, float]]:
    """Each whole record that was read, with the time at which its last byte was."""
    data, offset = b"", skip
    for event in events.named("got"):
        data += bytes.fromhex(event["hex"])
        while offset + size <= len(data):
            yield data[offset : offset + size], event["t"]
            offset += size


def ticks(stream: Stream) -> Iterator[tuple[int, float, bytes, float]]:
    """Each tick's number, time of sending, pattern and time of arrival."""
    for record, arrived in records(stream.client, TICK_BYTES):
        number, stamp = struct.unpack_from(">QQ", record)
        yield number, stamp / 1e9, record[16:], arrived
