"""Rules about the datagrams that phones sent and received, of which only the time, port and ID are known."""

import math
from collections import defaultdict

from .record import Cases, Connection, Events, Lane, require

# What the two servers advertise.
GATEWAY_ACK_DELAY_S = 0.05
LIBRARY_ACK_DELAY_S = 0.025
# P5 allows 15 ms, and 10 more are for the round trip and the phone's wake-up, on loopback.
ACK_SLACK_S = 0.025


def _ports_by_id(datagrams: Events, way: str) -> dict[str, set[int]]:
    ports = defaultdict(set)
    for datagram in datagrams.named(way):
        ports[datagram["id"]].add(datagram["port"])
    return ports


def _linked_to(port: int, links: list[set[int]]) -> set[int]:
    linked = {port}
    while more := {other for link in links if link & linked for other in link} - linked:
        linked |= more
    return linked


def one_path_an_id(lane: Lane, connection: Connection) -> Cases:
    """An ID comes to a second port only if the phone linked the two by an ID of its own, as a NAT does (RFC 9000 9.5)."""
    links = list(_ports_by_id(connection.datagrams, "out").values())
    last_port: dict[str, int] = {}
    for datagram in connection.datagrams.named("in") if connection.client.first("rebind") else ():
        port: int = datagram["port"]
        previous = last_port.get(datagram["id"], port)
        last_port[datagram["id"]] = port
        allowed = port in _linked_to(previous, links)
        yield require(allowed, f"the ID {datagram['id']} came to the ports {previous} and {port}")


def fresh_ids(lane: Lane) -> Cases:
    """No ID is issued to two connections, whatever disk the server restarts with."""
    holders: dict[str, int] = {}
    for number, connection in lane.connections.items():
        for name in _ports_by_id(connection.datagrams, "out"):
            holder = holders.setdefault(name, number)
            yield require(holder == number, f"connections {holder} and {number} were both given the ID {name}")


def prompt_ack(lane: Lane, connection: Connection) -> Cases:
    """A silent phone's first packet under a new ID retires the old one. It is answered within the ACK delay."""
    if lane.lossy or connection.dial["role"] != "Sleeper":
        return
    allowed = (LIBRARY_ACK_DELAY_S if lane.recorded else GATEWAY_ACK_DELAY_S) + ACK_SLACK_S
    over = min(connection.client.when("close"), connection.client.when("end"), lane.lost_at(connection))
    heard = [datagram["t"] for datagram in connection.datagrams.named("in")]
    first_uses = {datagram["id"]: datagram["t"] for datagram in reversed(connection.datagrams.named("out"))}
    for sent in sorted(first_uses.values())[1:]:
        due = sent + allowed
        busy = lane.starved(sent - 0.1, due) or lane.overloaded(sent, due) or lane.take_over_during(sent, due)
        if due < over and lane.calm(sent, due) and not busy:
            waited = next((moment for moment in heard if moment > sent), math.inf) - sent
            yield require(waited <= allowed, f"the packet of {sent} was answered after {waited * 1000:.0f} ms")
