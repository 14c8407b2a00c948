"""Rules about how connections begin and end: P2, P4 and P5."""

import math
from collections.abc import Iterator

from .record import DRAIN_TIMEOUT_S, OWN_CLOSES, RECOVERY_S, SKEW_S, Cases, Connection, Lane, Stream, require

HANDSHAKE_S = 5


def true_reset(lane: Lane, connection: Connection) -> Cases:
    """An end is reset only once its peer has lost the connection, and never by a server with another secret."""
    end, death = connection.client.first("end"), lane.death(connection)
    if end.get("how") == "reset":
        gone = connection.server.when("end") if connection.server else lane.lost_at(connection)
        if death and death.event.get("secret") != "lost":
            gone = min(gone, death.begin)
        yield require(gone < end["t"] + SKEW_S, "the phone was reset while the server had its connection")
    if connection.server.how("end") == "reset":
        gone = connection.client.when("end")
        yield require(gone < connection.server.when("end") + SKEW_S, "the server was reset by a live phone")


def owed_reset(lane: Lane, connection: Connection) -> Cases:
    """With the same secret and any state directory, a restarted server resets an old connection by its keep-alive."""
    death, end = lane.death(connection), connection.client.first("end")
    confirmed, ended = connection.client.when("up") + 1, connection.client.when("end")
    if death and death.event.get("secret") == "kept" and confirmed < death.begin and ended > death.end:
        late = lane.working_time(death.end, ended) > connection.dial["keep_alive"]
        yield require(end.get("how") in ("reset", *OWN_CLOSES) and not late, f"after the restart it ended {end}")


def no_hang(lane: Lane, connection: Connection) -> Cases:
    """Both ends are told once of the end, within the idle timeout of a kill, a long outage or the peer's end."""
    client, server = connection.client, connection.server
    yield require(len(client.named("end")) == 1, "the phone was not told once of the end")
    outages = [f for f in lane.faults if f.length > connection.silence_max and f.begin > client.when("up")]
    lost = min([lane.killed_at(connection), server.when("end"), *(fault.begin for fault in outages)])
    if connection.established and lost < client.when("end"):
        waited = client.when("end") - lost
        yield require(waited < connection.silence_max, f"the phone waited {waited:.1f} s for a lost server")
    if server and lane.killed_at(connection) > client.when("end") + connection.server_silence_max:
        # A paused process learns nothing, and then reads packets that waited for it.
        waited = lane.working_time(client.when("end"), server.when("end")) if server.first("end") else math.inf
        told = len(server.named("end")) == 1 and waited < connection.server_silence_max
        yield require(told, f"the server waited {waited:.2f} s for a lost phone")


def _arrivals(stream: Stream, until: float) -> Iterator[float]:
    """When bytes and ACKs reached the server. Bytes may have waited for all of an echo's sends since it last idled."""
    sending, previous = 0.0, -math.inf
    for note in stream.server:
        if note["t"] >= until:
            return
        if note["e"] == "sent":
            sending += note["t"] - previous
        elif note["e"] == "got":
            sending = 0 if note["t"] > previous + SKEW_S else sending
            yield note["t"] - sending
        elif note.get("how") == "delivered":
            yield note["t"]
        previous = note["t"]


def _sends_read(stream: Stream) -> Iterator[float]:
    """When the phone sent the bytes that the server read. They cannot have arrived sooner."""
    unmatched = stream.server.total("got")
    for send in stream.client.named("sent"):
        if unmatched > 0 and send["n"]:
            yield send["t"]
        unmatched -= send["n"]


def whole_timeout(lane: Lane, connection: Connection) -> Cases:
    """A server waits the whole idle timeout after the last sign that it has heard its phone."""
    if connection.server.how("end") != "timeout":
        return
    ended, streams = connection.server.when("end"), connection.streams.values()
    # What is noted after a pause, or as the connection ends, may have arrived long before.
    noted = [connection.server.when("up"), *(at for stream in streams for at in _arrivals(stream, ended - SKEW_S))]
    heard = [moment for moment in noted if moment < ended - SKEW_S and not lane.just_resumed(moment)]
    heard += [moment for stream in streams for moment in _sends_read(stream)]
    waited = ended - max(heard, default=connection.dial["t"])
    yield require(waited > connection.dial["idle"] - SKEW_S, f"the server gave up after {waited:.2f} s")


def true_cause(lane: Lane, connection: Connection) -> Cases:
    """A connection ends only for a cause: never from a brief outage, a change of keys, IDs or port, or a move."""
    death, client = lane.death(connection), connection.client
    drained = death.begin if death and death.kind == "drain" else math.inf
    for own, peer in ((client, connection.server), (connection.server, client)) if connection.established else ():
        end = own.first("end")
        how, moment = end.get("how"), end.get("t", 0) + SKEW_S
        if how in OWN_CLOSES:
            caused = own.when("close") < moment or (own is not client and drained < moment)
        elif how == "peer_closed":
            caused = peer.first("close").get("code") == end["code"] or (end["code"] == 0 and drained < moment)
        elif how in ("timeout", "no_path", "reset"):
            caused = min(lane.lost_at(connection), peer.when("end"), peer.when("close"), drained) < moment
        else:
            # Until its handshake is confirmed, a phone's close hides its code (RFC 9000 10.2.3).
            early = own.when("up") + 1 > peer.when("close") and "application" in end.get("text", "").lower()
            caused = early and peer is client and peer.when("close") < moment
        if end:
            yield require(caused, f"the {'phone' if own is client else 'server'} had no cause for {end}")


def bad_handshake(lane: Lane, connection: Connection) -> Cases:
    """A handshake with no common protocol or signature, or a rejected certificate is established at neither end."""
    if connection.dial["flaw"] in ("Protocol", "Signature", "Certificate"):
        yield require(not connection.established and not connection.server, "a bad handshake was established")


def _admission(lane: Lane, connection: Connection) -> str | None:
    began, ended = connection.dial["t"], min(connection.client.when("up"), connection.client.when("end"))
    end = connection.client.first("end")
    refused = end.get("how") == "refused" and (lane.overloaded(began, ended) or lane.starved(began - 1, ended))
    right = (connection.established or refused) and ended - began < HANDSHAKE_S
    return require(right, f"a good handshake took {ended - began:.1f} s, and the connection ended {end}")


def good_handshake(lane: Lane, connection: Connection) -> Cases:
    """A good handshake succeeds within 5 s, unless a fault strikes it or an overloaded server refuses it."""
    began, ended = connection.dial["t"], min(connection.client.when("up"), connection.client.when("end"))
    if connection.dial["flaw"] is None and lane.calm(began, min(ended, began + HANDSHAKE_S)):
        yield _admission(lane, connection)


def welcome_back(lane: Lane, connection: Connection) -> Cases:
    """So does one in the rush after a restart with hints."""
    returning = any(f.leaves_hints and f.end < connection.dial["t"] < f.end + RECOVERY_S for f in lane.faults)
    if connection.dial["flaw"] is None and returning:
        yield _admission(lane, connection)


def drain(lane: Lane, connection: Connection) -> Cases:
    """A drain admits nobody, and closes every connection with code 0."""
    death, end = lane.death(connection), connection.client.first("end")
    if death and death.kind == "drain" and connection.established and end.get("t", math.inf) > death.begin:
        yield require(connection.dial["t"] < death.begin + SKEW_S, "a draining server admitted a new client")
        # A close that is lost is not repeated.
        explicit = (*OWN_CLOSES, "peer_closed", "reset") if lane.lossy else (*OWN_CLOSES, "peer_closed")
        coded = end.get("code") in (None, 0, connection.server.first("close").get("code"))
        yield require(end.get("how") in explicit and coded, f"the drain ended it {end}")


def drain_handshake(lane: Lane, connection: Connection) -> Cases:
    """Before a drain's deadline, a good handshake either finishes or is refused."""
    ended = min(connection.client.when("up"), connection.client.when("end"))
    during = any(f.kind == "drain" and f.begin < ended < f.begin + DRAIN_TIMEOUT_S - SKEW_S for f in lane.faults)
    if connection.dial["flaw"] is None and during:
        end = connection.client.first("end")
        yield require(connection.established or end["how"] == "refused", f"the drain ended its handshake {end}")
