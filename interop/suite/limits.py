"""What the peers cannot do. Any other failure fails the run."""

from dataclasses import dataclass

from .relay import Side

CLIENT, SERVER, BOTH = (Side.CLIENT,), (Side.SERVER,), tuple(Side)


@dataclass(frozen=True)
class Limit:
    peer: str
    roles: tuple[Side, ...]
    cases: tuple[str, ...]
    reason: str
    symptom: str | None = None
    """The cell is played, and excused only if its failure starts with this. Without one it is not played."""


LIMITS = [
    Limit("s2n-quic", BOTH, ("key-update-theirs",), "has no call to start a key update"),
    Limit("s2n-quic", CLIENT, ("migration",), "has no call to migrate a client"),
    Limit("quiche", BOTH, ("key-update-theirs",), "has no call to start a key update"),
    Limit(
        "quiche",
        SERVER,
        ("amplification",),
        "sends over three times what it has received when it pads an Initial datagram. The connection works",
        symptom="over the limit",
    ),
    Limit(
        "quiche",
        SERVER,
        ("rebind-address", "black-hole", "long-outage"),
        "does not send again all the data that was in flight to a client's old address, so the stream stalls."
        " A long outage leads there too, because Moorline's client then tries a new port unless `auto_rebind` is off",
        symptom="echo after a change of address: no answer",
    ),
    Limit(
        "MsQuic",
        SERVER,
        ("handshake-loss",),
        "changes its connection ID between two Initials if half of a ClientHello comes late, and a client must then"
        " discard the second (RFC 9000 7.2). Use `post_quantum(false)` with this server, as its other cells do",
        symptom="connect",
    ),
    Limit(
        "quic-go",
        SERVER,
        ("amplification",),
        "tests the amplification limit without counting the datagram that it is about to send. The connection works",
        symptom="over the limit",
    ),
    Limit("aioquic", SERVER, ("stateless-reset",), "sends no stateless resets"),
    Limit("quic-go", BOTH, ("migration",), "has no migration in this version, and says so in its transport parameters"),
    Limit(
        "quic-go",
        SERVER,
        ("rebind-port", "rebind-address"),
        "keeps sending to a client's first address in this version",
    ),
]


def workaround(peer: str, role: Side, case: str) -> list[str]:
    """Flags for our end. Even on a clean path, MsQuic sometimes acts between a ClientHello's two datagrams."""
    return ["--small-hello"] if (peer, role) == ("MsQuic", Side.SERVER) and case != "handshake-loss" else []


def limit_of(peer: str, role: Side, case: str) -> Limit | None:
    return next((limit for limit in LIMITS if limit.peer == peer and role in limit.roles and case in limit.cases), None)
