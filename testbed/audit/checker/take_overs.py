"""Rules about take-overs."""

import math
from collections.abc import Iterator

from . import content
from .record import OWN_CLOSES, SKEW_S, Cases, Connection, Lane, Stream, TakeOver, require

LATE_S = 0.15
SERVED_S = 2
# A change of port loses what was on its way to the old one.
REBIND_S = 0.5
KILLED = -9


def one_owner(lane: Lane) -> Cases:
    """The old process exits with 0 and the new one stays. After a blow one stays, unless the new died committed."""
    for take_over in lane.take_overs:
        old, new = take_over.codes
        taken, given_up = (old, new) == (0, None), old is None and new == 1
        allowed = {
            None: taken,
            ("pause", "old"): taken or given_up,
            ("pause", "new"): taken or given_up,
            ("kill", "old"): old in (0, KILLED) and new is None,
            ("kill", "new"): old in (0, None) and new == KILLED,
        }
        yield require(allowed[take_over.blow], f"{take_over} left the exit codes {old} and {new}")


def somebody_serves(lane: Lane) -> Cases:
    """Within 2 s of a take-over, struck or not, a phone that dialled after it gets in."""
    dials = [(c.dial["t"], c.client.when("up")) for c in lane.connections.values() if c.dial["flaw"] is None]
    for take_over in lane.take_overs:
        since, until = take_over.settled, take_over.settled + SERVED_S
        answers = [up for dialled, up in dials if since < dialled < until - 1]
        struck_again = any(since < fault.begin < until for fault in lane.faults)
        if answers and take_over.codes != (0, KILLED) and not struck_again:
            yield require(min(answers) < until, f"nobody got in after {take_over}")


def survival(lane: Lane, connection: Connection) -> Cases:
    """No connection ends in a take-over, or after it, unless an application closes it or a process was lost uncommitted."""
    if not lane.take_overs or not connection.established:
        return
    end, death = connection.client.first("end"), lane.death(connection)
    ended, lost = connection.client.when("end"), min(lane.lost_at(connection), death.begin if death else math.inf)
    for take_over in lane.take_overs:
        if connection.dial["t"] < take_over.settled < lost and take_over.began < ended:
            asked = end.get("how") == "peer_closed" and connection.server.first("close").get("code") == end["code"]
            yield require(
                end.get("how") in OWN_CLOSES or asked or lost < ended + SKEW_S, f"after {take_over} it ended {end}"
            )


def _echoes(stream: Stream) -> Iterator[tuple[float, float]]:
    arrivals, arrived, owed = iter(stream.client.named("got")), 0.0, -len(stream.header)
    for send in stream.client.named("sent"):
        owed += send["n"]
        while owed > 0 and (got := next(arrivals, None)):
            owed, arrived = owed - got["n"], got["t"]
        if owed <= 0 and arrived:
            yield send["t"], arrived


def _ticks(stream: Stream) -> Iterator[tuple[float, float]]:
    """A tick that waited out a freeze bears a late stamp, so each is timed from its place in the schedule."""
    period, start = int.from_bytes(stream.header[1:5]) / 1000, math.inf
    for number, stamp, _, arrived in content.ticks(stream):
        start = min(start, stamp - number * period)
        yield start + number * period, arrived


def _relayed(lane: Lane, stream: Stream) -> Iterator[tuple[Connection, float, float]]:
    says: dict[int, dict[str, float]] = {}
    for message, arrived in content.records(stream.client, content.MESSAGE_BYTES, len(content.JOINED)):
        number = int.from_bytes(message[2:6])
        sender = lane.connections.get(number, Connection())
        if number not in says:
            says[number] = {x["hex"]: x["t"] for theirs in sender.streams.values() for x in theirs.client.named("say")}
        if said := says[number].get(message[2:].hex()):
            yield sender, said, arrived


def _stayed(connection: Connection, since: float, until: float) -> bool:
    return not any(since - REBIND_S < rebind["t"] < until for rebind in connection.client.named("rebind"))


def delays(lane: Lane, connection: Connection) -> Iterator[tuple[str, TakeOver, float, float]]:
    """Each handshake, tick, small echo and room message that met a take-over and no fault: when it was due, and came."""
    timed = []
    if connection.dial["flaw"] is None:
        timed.append(("the handshake", connection, connection.dial["t"], connection.client.when("up")))
    for stream in connection.streams.values() if lane.take_overs else ():
        if stream.kind == "T":
            timed += [("a tick", connection, *times) for times in _ticks(stream)]
        elif stream.kind == "E" and connection.dial["role"] in ("Player", "Visitor"):
            timed += [("an echo", connection, *times) for times in _echoes(stream)]
        elif stream.kind == "R":
            timed += [("a room message", *times) for times in _relayed(lane, stream)]
    for what, sender, due, came in timed:
        take_over = lane.take_over_during(due, min(due + LATE_S, came, connection.client.when("end")))
        stayed = _stayed(sender, due, due + LATE_S) and _stayed(connection, due, due + LATE_S)
        if take_over and stayed and lane.calm(due, due + LATE_S):
            yield what, take_over, due, came


def delay(lane: Lane, connection: Connection) -> Cases:
    """None of those is refused or over 150 ms late, beyond what either end has waited for a CPU."""
    for what, take_over, due, came in () if lane.lossy else delays(lane, connection):
        late = came - due
        if late <= LATE_S or late > LATE_S + lane.lag(due, min(came, due + SERVED_S)):
            yield require(late <= LATE_S, f"{what} of {due:.3f} took {late * 1000:.0f} ms in {take_over}")
