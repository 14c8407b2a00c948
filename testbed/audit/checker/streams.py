"""Rules about streams: P1, P3 and P5."""

import math
import struct
import zlib
from collections.abc import Iterator

from . import content
from .record import DRAIN_TIMEOUT_S, SKEW_S, Cases, Connection, Event, Events, Lane, Stream, require

# 50 ms, and 10 more for the round trip and the reader's wake-up, on loopback.
DEADLINE_S = 0.06
STALL_S = 5
HEAVY_WAIT_S = 3
RETURN_S = 2
RETURN_ROUND_TRIPS = 3


def _directions(lane: Lane, connection: Connection) -> Iterator[tuple[str, Events, Events]]:
    """The sender and reader of each half of a stream, where both keep a record."""
    for number, stream in connection.streams.items() if lane.recorded else ():
        yield f"stream {number} up", stream.client, stream.server
        yield f"stream {number} down", stream.server, stream.client


def _of_kind(connection: Connection, kinds: str) -> list[tuple[int, Stream]]:
    return [(number, stream) for number, stream in connection.streams.items() if stream.kind in set(kinds)]


def _killed_at(lane: Lane, connection: Connection) -> float:
    return min(lane.killed_at(connection), lane.killed_behind_at(connection))


def _killed_first(lane: Lane, connection: Connection) -> bool:
    """Whether the server died before its tasks had to be done. They outlive their connection by a moment."""
    due = min(connection.client.when("end") + connection.silence_max, connection.server.when("end") + 1)
    return _killed_at(lane, connection) < due


def _discarded(connection: Connection, stream: Stream) -> bool:
    """When its connection ends, s2n-quic drops the bytes that it has acknowledged and its application has not read."""
    return connection.dial["stack"] == "S2n" and stream.client.how("recv_end") == "connection"


def _compare(where: str, reader: Events, expected: bytes) -> Cases:
    offset = 0
    for got in reader.named("got"):
        piece = expected[offset : offset + got["n"]]
        yield require(len(piece) == got["n"] and zlib.crc32(piece) == got["crc"], f"{where} is wrong at {offset}")
        offset += got["n"]


def order(lane: Lane, connection: Connection) -> Cases:
    """Every read, at either end, has exactly the next bytes that were sent."""
    for number, stream in connection.streams.items():
        yield from _compare(f"stream {number} up", stream.server, content.upstream(lane, stream))
        if stream.kind not in "TR":
            yield from _compare(f"stream {number} down", stream.client, content.downstream(lane, stream))


def tick_order(lane: Lane, connection: Connection) -> Cases:
    """Ticks are whole, and numbered with no gap or repeat."""
    for number, stream in _of_kind(connection, "T"):
        for index, (sequence, _, body, _) in enumerate(content.ticks(stream)):
            yield require((sequence, body) == (index, content.pattern(32)), f"stream {number}: tick {index} is wrong")


def accepted_only(lane: Lane, connection: Connection) -> Cases:
    """Nobody reads more than the sender's calls accepted."""
    for where, sender, reader in _directions(lane, connection):
        # A process can be killed between a send and its note.
        accepted = sender.total("sent" if sender.first("send_end") or not sender.first("offer") else "offer")
        yield require(reader.total("got") <= accepted, f"{where}: more was read than the {accepted} bytes accepted")


def true_end(lane: Lane, connection: Connection) -> Cases:
    """A stream reads as ended only after `finish` and all of its bytes."""
    for where, sender, reader in _directions(lane, connection):
        if reader.how("recv_end") == "fin":
            yield require(
                sender.first("finish") and reader.total("got") == sender.total("sent"), f"{where} ended early"
            )
    for number, stream in connection.streams.items():
        if stream.client.how("recv_end") == "fin":
            got, asked = stream.client.total("got"), bool(stream.client.first("finish"))
            if stream.kind == "T":
                whole = got % content.TICK_BYTES == 0
            elif stream.kind == "R":
                whole = got % content.MESSAGE_BYTES == len(content.JOINED)
            else:
                whole = got == len(content.downstream(lane, stream)) and stream.kind != "X"
            yield require(whole and (asked or stream.kind == "D"), f"stream {number} ended early, after {got} bytes")


def true_confirmation(lane: Lane, connection: Connection) -> Cases:
    """What a sender was told is delivered, the peer's application reads to the end, even after a close."""
    for where, sender, reader in _directions(lane, connection):
        discarded = any(reader is s.client and _discarded(connection, s) for s in connection.streams.values())
        if reader.how("recv_end") == "stopped" or discarded:
            continue
        # Only a task that also writes can be kept from reading for long.
        writes = any(reader is stream.server for _, stream in _of_kind(connection, "ET"))
        had_time = not writes and lane.working_time(sender.when("send_end"), _killed_at(lane, connection)) > STALL_S
        unread = not reader.first("recv_end") and _killed_first(lane, connection) and not had_time
        if sender.how("send_end") == "delivered" and not unread:
            yield require(reader.how("recv_end") == "fin", f"{where} was confirmed, and not read to its end")
    for number, stream in connection.streams.items() if connection.server.how("end") == "closed_delivered" else ():
        given_up = {stream.server.how("send_end"), stream.client.how("recv_end")} & {"reset", "stopped"}
        if not given_up and not _discarded(connection, stream):
            short = stream.server.total("sent") - stream.client.total("got")
            yield require(short == 0, f"the close was confirmed with {short} bytes of stream {number} undelivered")


def true_close(lane: Lane, connection: Connection) -> Cases:
    """The server reads all that a phone sent before a close that was confirmed."""
    confirmed = lane.recorded and connection.client.how("end") == "closed_delivered"
    for number, stream in connection.streams.items() if confirmed and not _killed_first(lane, connection) else ():
        if {stream.client.how("send_end"), stream.server.how("recv_end")}.isdisjoint({"reset", "stopped"}):
            short = stream.client.total("sent") - stream.server.total("got")
            yield require(short == 0, f"the phone's close was confirmed with {short} bytes of stream {number} unread")


def graceful_close(lane: Lane, connection: Connection) -> Cases:
    """A close straight after the last send still delivers it."""
    for number, stream in _of_kind(connection, "C"):
        if stream.server.first("finish") and lane.lost_at(connection) > connection.client.when("end"):
            yield require(stream.client.how("recv_end") == "fin", f"stream {number} was cut short by the close")


def true_error(lane: Lane, connection: Connection) -> Cases:
    """A stream fails only with a code that the peer gave, or with its connection."""
    for number, stream in connection.streams.items():
        for side in ("client", "server"):
            own, peer = (stream.client, stream.server) if side == "client" else (stream.server, stream.client)
            for end in own.named("recv_end", "send_end"):
                if (end["e"], end["how"]) in (("recv_end", "reset"), ("send_end", "stopped")):
                    # A Moorline phone's close stops, with its dropped code, a stream that the server has finished.
                    closed = connection.dial["stack"] == "Moorline" and connection.client.when("close") <= end["t"]
                    finished = stream.server.when("finish") <= end["t"]
                    by_close = closed and finished and (side, end["e"], end["code"]) == ("server", "send_end", 11)
                    yield require(
                        by_close or end["code"] in _codes_given(lane, stream, peer),
                        f"stream {number}: {side} saw {end}",
                    )
                elif end["how"] == "connection":
                    # Sends fail as soon as a graceful close begins.
                    closing = connection.client.when("close") <= end["t"]
                    ended = getattr(connection, side).when("end") < end["t"] + 1 or closing or side == "server"
                    yield require(ended, f"stream {number}: the {side}'s connection was alive at {end}")
                elif end["how"] not in ("fin", "delivered", "reset", "stopped"):
                    yield f"stream {number}: {side} saw {end}"


def _codes_given(lane: Lane, stream: Stream, peer: Events) -> set[int]:
    given = {end["code"] for end in stream.client.named("recv_end", "send_end") if end["code"] in (11, 12)}
    if lane.recorded:
        # A stop is answered with a reset that has its code (RFC 9000 3.5).
        return given | {
            end["code"] for end in peer.named("send_end") if peer is stream.server and end["how"] == "reset"
        }
    return given | ({0} if given else set()) | ({2} if stream.kind == "X" else set())


def outcome(lane: Lane, connection: Connection) -> Cases:
    """Each end is told once how each half of each stream ended, unless it was killed first. No end is told twice."""
    for side in ("client", "server"):
        if told := len(getattr(connection, side).named("end")):
            yield require(told == 1, f"the {side} noted the connection's end {told} times")
    for number, stream in connection.streams.items():
        for side, events in (("client", stream.client), ("server", stream.server)):
            for name in ("send_end", "recv_end") if events else ():
                told = len(events.named(name))
                excused = told == 0 and side == "server" and _killed_first(lane, connection)
                yield require(told == 1 or excused, f"stream {number}: the {side} noted {name} {told} times")


def deadline(lane: Lane, connection: Connection) -> Cases:
    """On a working path, a tick that follows an empty send arrives in time, with no other traffic to push it."""
    for number, stream in _of_kind(connection, "T") if connection.dial["role"] == "Quiet" and not lane.lossy else ():
        for sequence, sent, _, arrived in content.ticks(stream):
            due = sent + DEADLINE_S
            # Waits for a CPU excuse only as much lateness as they add up to.
            judged = not lane.starved(sent - 0.1, due) or arrived > due + lane.lag(sent - 0.1, arrived)
            if lane.calm(sent, due) and judged and not lane.take_over_during(sent, due):
                late = f"stream {number}: tick {sequence} took {(arrived - sent) * 1000:.0f} ms"
                yield require(arrived <= due, late)


def _waits(lane: Lane, connection: Connection) -> Iterator[tuple[int, float, float, float, Event]]:
    """Each wait of a stream that is owed something: its number, tick period, start, end and the note that ends it."""
    lost = lane.lost_at(connection)
    for number, stream in _of_kind(connection, "ETDXCR"):
        events = stream.client
        period = int.from_bytes(stream.header[1:5]) / 1000 if stream.kind == "T" else 0
        owed = {"E": -1, "R": len(content.JOINED)}.get(stream.kind, math.inf)
        since = reading = events.when("reading")
        for event in events:
            if event["e"] in ("got", "recv_end") and owed > 0:
                yield number, period, max(since, reading), min(event["t"], lost), event
            if event["e"] == "got" or owed <= 0:
                since = event["t"]
            if event["e"] == "got":
                owed -= event["n"]
            elif event["e"] == "sent" and stream.kind == "E":
                owed += event["n"]
            elif event["e"] == "finish":
                owed = math.inf


def _moved(connection: Connection, since: float, until: float) -> bool:
    return any(since < rebind["t"] < until for rebind in connection.client.named("rebind"))


def progress(lane: Lane, connection: Connection) -> Cases:
    """A stream that is owed something never goes 5 s of working time without, even beside an unread one."""
    for number, period, since, until, event in _waits(lane, connection):
        waited = lane.working_time(since, until)
        yield require(waited < STALL_S + period, f"stream {number} stalled for {waited:.1f} s, until {event}")


def overload_bound(lane: Lane, connection: Connection) -> Cases:
    """However loaded the server, that wait is at most 3 s on a clean path, unless the phone changes network."""
    for number, period, since, until, event in () if lane.lossy else _waits(lane, connection):
        if not _moved(connection, since - SKEW_S, until):
            waited = lane.working_time(since, until)
            yield require(waited < HEAVY_WAIT_S + period, f"stream {number} waited {waited:.1f} s, until {event}")


def prompt_return(lane: Lane, connection: Connection) -> Cases:
    """Ticks that are owed move within 2 s and three round trips of the end of a pause or a cut.

    Only the server's timers decide that. A request, or a change of port in a cut, waits for quinn's own back-off.
    """
    allowed = RETURN_S + RETURN_ROUND_TRIPS * connection.client.first("up").get("rtt", 0)
    for number, stream in () if lane.lossy else _of_kind(connection, "T"):
        period = int.from_bytes(stream.header[1:5]) / 1000
        moves = [event["t"] for event in stream.client.named("got", "recv_end")]
        for fault in (fault for fault in lane.faults if fault.kind in ("pause", "cut")):
            before = [moment for moment in moves if moment <= fault.end]
            if not before or stream.client.when("got") > fault.begin:
                continue
            owed = max(fault.end, before[-1] + period)
            due = owed + allowed
            over = min(lane.lost_at(connection), stream.client.when("finish"), connection.client.when("close"))
            struck = any(fault.end < other.begin < due for other in lane.faults)
            unheard = fault.kind == "cut" and _moved(connection, fault.begin - SKEW_S, fault.end)
            if due < over and fault.end < stream.client.when("recv_end") and not struck and not unheard:
                waited = next((moment for moment in moves if moment > fault.end), math.inf) - owed
                yield require(waited <= allowed, f"stream {number} moved {waited:.2f} s after the {fault.kind}")


def drain_answers(lane: Lane, connection: Connection) -> Cases:
    """Before its deadline, a drain closes no connection with a request that it has acknowledged and not answered."""
    death, end = lane.death(connection), connection.client.first("end")
    if not death or death.kind != "drain" or (end.get("how"), end.get("code")) != ("peer_closed", 0):
        return
    for number, stream in _of_kind(connection, "ED") if end["t"] < death.begin + DRAIN_TIMEOUT_S - SKEW_S else ():
        if stream.client.how("send_end") == "delivered" and stream.client.when("recv_end") > death.begin:
            yield require(stream.client.how("recv_end") != "connection", f"the drain cut stream {number} short")


def _said(connection: Connection) -> list[tuple[bytes, float]]:
    says = (say for _, stream in _of_kind(connection, "R") for say in stream.client.named("say"))
    return [(b"\0\x0c" + bytes.fromhex(say["hex"]), say["t"]) for say in says]


def _heard(stream: Stream) -> list[bytes]:
    return [message for message, _ in content.records(stream.client, content.MESSAGE_BYTES, len(content.JOINED))]


def room_order(lane: Lane, connection: Connection) -> Cases:
    """A member hears only what other members said, whole, and in each sender's order with no gap."""
    for _, stream in _of_kind(connection, "R"):
        yield require(content.JOINED.startswith(content.verbatim(stream.client)[:2]), "the join was not confirmed")
        following: dict[int, int] = {}
        says: dict[int, list[bytes]] = {}
        for message in _heard(stream):
            sender, sequence = struct.unpack_from(">II", message, 2)
            member = sender != connection.dial["c"] and sender % 2 == connection.dial["c"] % 2
            if sender not in says:
                says[sender] = [text for text, _ in _said(lane.connections.get(sender, Connection()))]
            said = says[sender]
            right = (
                member and said[sequence : sequence + 1] == [message] and following.get(sender, sequence) == sequence
            )
            yield require(right, f"the room message {message.hex()} is wrong or out of order")
            following[sender] = sequence + 1


def room_complete(lane: Lane, connection: Connection) -> Cases:
    """A member that leaves with FIN has heard all that was said, between its join and its FIN, by those who did too."""
    for _, stream in _of_kind(connection, "R"):
        heard = set(_heard(stream))
        for other in lane.connections.values() if stream.client.how("recv_end") == "fin" else ():
            for _, theirs in _of_kind(other, "R") if other is not connection else ():
                if theirs.header != stream.header or theirs.client.how("recv_end") != "fin":
                    continue
                for message, said in _said(other):
                    left = stream.client.when("finish")
                    relayed = theirs.client.when("recv_end") + SKEW_S < left or lane.working_time(said, left) > STALL_S
                    if stream.client.when("got") < said and relayed:
                        yield require(message in heard, f"the room message {message.hex()} never came")
