"""What the peers cannot do. Any other failure fails the run."""

from collections.abc import Callable
from dataclasses import dataclass

from .relay import MTU, Side
from .wire import Wire

CLIENT, SERVER, BOTH = (Side.CLIENT,), (Side.SERVER,), tuple(Side)


@dataclass(frozen=True)
class Limit:
    peer: str
    roles: tuple[Side, ...]
    cases: tuple[str, ...]
    reason: str
    symptom: str | None = None
    """The cell is played, and excused only if its failure starts with this. Without one it is not played."""
    proof: Callable[[Wire], bool] | None = None
    """What the last connection's record must show too, so that a fault of ours cannot hide behind the symptom."""

    def excuses(self, failure: str, wires: list[Wire]) -> bool:
        if not (self.symptom and self.proof and wires):
            return False
        return failure.startswith(self.symptom) and self.proof(wires[-1])


def overshot_by_one_datagram_at_most(wire: Wire) -> bool:
    """Counts up to the first Handshake packet that reached the server, which validates the client."""
    proofs = (packet.datagram for packet in wire.sent_by(Side.CLIENT, "Handshake") if packet.datagram.delivered)
    validated = next(proofs).time
    early = [datagram for datagram in wire.record if datagram.time < validated and datagram.delivered]
    received, sent = (sum(len(datagram.sent) for datagram in early if datagram.sender is side) for side in Side)
    return sent <= 3 * received + MTU


def server_abandoned_data(wire: Wire) -> bool:
    """Some bytes went only to an old address, although the client acknowledged the server on the newest."""
    lost: set[tuple[int, int]] = set()
    arrived: set[tuple[int, int]] = set()
    for packet, frame in wire.frames(Side.SERVER, "STREAM"):
        stream, *offset, data = frame.fields
        start = offset[0] if offset else 0
        (arrived if packet.datagram.delivered else lost).update((stream, start + at) for at in range(len(data)))
    newest = wire.record[-1].path
    acks = (frame.fields[0] for packet, frame in wire.frames(Side.CLIENT, "ACK") if packet.datagram.path == newest)
    data_sent = (packet.number or 0 for packet, _ in wire.frames(Side.SERVER, "STREAM") if packet.datagram.delivered)
    return bool(lost - arrived) and max(acks, default=0) >= max(data_sent)


def server_changed_its_id(wire: Wire) -> bool:
    return len({packet.source for packet in wire.sent_by(Side.SERVER, "Initial") if packet.datagram.delivered}) > 1


LIMITS = [
    Limit(
        "quinn",
        SERVER,
        ("amplification",),
        "sends a whole datagram while one byte of the amplification limit is left. The connection works",
        symptom="over the limit",
        proof=overshot_by_one_datagram_at_most,
    ),
    Limit("s2n-quic", BOTH, ("key-update-theirs",), "has no call to start a key update"),
    Limit("s2n-quic", CLIENT, ("migration",), "has no call to migrate a client"),
    Limit("quiche", BOTH, ("key-update-theirs",), "has no call to start a key update"),
    Limit(
        "quiche",
        SERVER,
        ("amplification",),
        "sends over three times what it has received when it pads an Initial datagram. The connection works",
        symptom="over the limit",
        proof=overshot_by_one_datagram_at_most,
    ),
    Limit(
        "quiche",
        SERVER,
        ("rebind-port-busy", "rebind-address"),
        "does not send again all the data that was in flight to a client's old address, so the stream stalls",
        symptom="echo after a change of address: no answer",
        proof=server_abandoned_data,
    ),
    Limit(
        "MsQuic",
        SERVER,
        ("handshake-loss",),
        "changes its connection ID between two Initials if half of a ClientHello comes late, and a client must then"
        " discard the second (RFC 9000 7.2). Use `post_quantum(false)` with this server, as its other cells do",
        symptom="connect",
        proof=server_changed_its_id,
    ),
    Limit(
        "quic-go",
        SERVER,
        ("amplification",),
        "tests the amplification limit without counting the datagram that it is about to send. The connection works",
        symptom="over the limit",
        proof=overshot_by_one_datagram_at_most,
    ),
    Limit("aioquic", SERVER, ("stateless-reset",), "sends no stateless resets"),
    Limit("quic-go", BOTH, ("migration",), "has no migration in this version, and says so in its transport parameters"),
    Limit(
        "quic-go",
        SERVER,
        ("rebind-port", "rebind-port-busy", "rebind-address"),
        "keeps sending to a client's first address in this version",
    ),
]


def workaround(peer: str, role: Side, case: str) -> list[str]:
    """Flags for our end. Even on a clean path, MsQuic sometimes acts between a ClientHello's two datagrams."""
    return ["--small-hello"] if (peer, role) == ("MsQuic", Side.SERVER) and case != "handshake-loss" else []


def limit_of(peer: str, role: Side, case: str) -> Limit | None:
    return next((limit for limit in LIMITS if limit.peer == peer and role in limit.roles and case in limit.cases), None)
