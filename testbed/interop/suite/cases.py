"""The cases. Each acts, then proves from the decrypted record that the thing really happened."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

from aioquic.tls import CipherSuite

from .relay import Datagram, Impairment, Side
from .stage import Stage, require
from .wire import Wire

CLIENT, SERVER = Side.CLIENT, Side.SERVER
# Two cases on a clean path are bound by aioquic's CPU time, and must not fail on a busy machine.
BULK_TIMEOUT_S = 120
# They may be slow, but may not stall. A keep-alive would rescue a lost wake-up after 10 s.
PAUSE_MAX_S = 5
# Some stacks, ours too, make one early update unasked.
KEY_UPDATES_MIN = 2
# For each connection, the datagrams of the client and of the server that are harmed. A fixed list reaches
# every flight, where a random 30% would sometimes outlast a handshake timeout through nobody's fault.
HANDSHAKE_HARMS = [([], [0]), ([], [1, 2]), ([2, 3], []), ([4], [3, 4, 5]), ([0], []), ([1], [1]), ([1, 3, 5], [2, 4])]


def drop(datagram: Datagram) -> None:
    datagram.delivered = None


def corrupt(datagram: Datagram) -> None:
    """Changes one of the first 50 bytes, but not the version: that would ask for Version Negotiation."""
    rng, data = random.Random(f"{datagram.sender} {datagram.index}"), bytearray(datagram.sent)
    data[rng.choice([0, *range(5, min(50, len(data)))])] ^= rng.randrange(1, 128)
    datagram.delivered = bytes(data)


def harmed(wire: Wire, sender: Side) -> int:
    return sum(datagram.sender is sender and datagram.delivered != datagram.sent for datagram in wire.record)


def exchange(stage: Stage, streams: int, size: int, delay: float = 0.005, impair: Impairment | None = None) -> None:
    stage.connect(delay, impair)
    stage.tell(f"echo {streams} {size}")
    stage.tell("close")


def require_steady(wire: Wire) -> None:
    times = sorted(packet.datagram.time for side in Side for packet, _ in wire.frames(side, "STREAM"))
    pause = max(later - earlier for earlier, later in pairwise(times))
    require(pause < PAUSE_MAX_S, f"no stream data for {pause:.1f} s")


def handshake(stage: Stage) -> None:
    stage.start()
    exchange(stage, 1, 1000)
    [wire] = stage.finish()
    require(not wire.sent_by(SERVER, "Retry"), "the server sent a Retry")
    require(any(wire.frames(SERVER, "HANDSHAKE_DONE")), "no HANDSHAKE_DONE")
    require(any(wire.frames(CLIENT, "APPLICATION_CLOSE")), "no CONNECTION_CLOSE")
    require(all(len(packet.datagram.sent) >= 1200 for packet in wire.sent_by(CLIENT, "Initial")), "a short Initial")


def transfer(stage: Stage) -> None:
    stage.start()
    stage.answer_timeout_s = BULK_TIMEOUT_S
    exchange(stage, 3, 2_000_000)
    [wire] = stage.finish()
    require_steady(wire)
    for side in Side:
        carried = sum(len(frame.fields[-1]) for _, frame in wire.frames(side, "STREAM"))
        require(carried >= 6_000_000, f"the {side} sent only {carried} stream bytes")
    require(any(wire.frames(stage.ours, "MAX_STREAM_DATA")), "flow control was never needed")


def multiplexing(stage: Stage) -> None:
    stage.start()
    stage.answer_timeout_s = BULK_TIMEOUT_S
    exchange(stage, 2000, 32)
    [wire] = stage.finish()
    require_steady(wire)
    require(len({frame.fields[0] for _, frame in wire.frames(SERVER, "STREAM")}) == 2000, "streams are missing")
    require(any(wire.frames(SERVER, "MAX_STREAMS")), "the stream limit was never raised")


def harmed_handshakes(harm: Impairment, stage: Stage) -> None:
    def impair(of_client: list[int], of_server: list[int], datagram: Datagram) -> None:
        if datagram.index in (of_client if datagram.sender is CLIENT else of_server):
            harm(datagram)

    stage.start()
    for chosen in HANDSHAKE_HARMS:
        exchange(stage, 1, 10_000, impair=partial(impair, *chosen))
        stage.replace_client()
    for wire, chosen in zip(stage.finish(), HANDSHAKE_HARMS, strict=True):
        require(sum(harmed(wire, side) for side in Side) >= sum(map(len, chosen)), "too few datagrams were harmed")


def harmed_transfer(harm: Impairment, stage: Stage) -> None:
    def impair(datagram: Datagram) -> None:
        if datagram.index > 10 and random.Random(f"{datagram.index} {datagram.sender}").random() < 0.02:
            harm(datagram)

    stage.start()
    exchange(stage, 1, 1_000_000, impair=impair)
    [wire] = stage.finish()
    require(all(harmed(wire, side) >= 10 for side in Side), "too few datagrams were harmed")


def long_rtt(stage: Stage) -> None:
    stage.start()
    exchange(stage, 1, 1000, delay=0.75)
    [wire] = stage.finish()
    require(wire.sent_by(CLIENT, "Handshake")[0].datagram.time - wire.record[0].time >= 1.5, "the path was short")
    early = [
        packet for packet in wire.sent_by(CLIENT, "Initial") if 0.1 < packet.datagram.time - wire.record[0].time < 1.5
    ]
    require(early, "the client's probe timeout never fired")


def black_hole(seconds: float, stage: Stage) -> None:
    ends: list[float] = []

    def impair(datagram: Datagram) -> None:
        if datagram.index == 200 and not ends:
            ends.append(datagram.time + seconds)
        if ends and datagram.time < ends[0]:
            drop(datagram)

    stage.start()
    exchange(stage, 1, 1_000_000, impair=impair)
    [wire] = stage.finish()
    for side in Side:
        require(harmed(wire, side), f"the {side} lost nothing")
        require(any(packet.datagram.time > ends[0] for packet, _ in wire.frames(side, "STREAM")), "no data came after")


def retry(stage: Stage) -> None:
    stage.start({SERVER: "--retry"})
    exchange(stage, 1, 10_000)
    [wire] = stage.finish()
    require(wire.sent_by(SERVER, "Retry"), "no Retry")


def resumption(stage: Stage) -> None:
    stage.start()
    exchange(stage, 1, 100_000)
    exchange(stage, 1, 100_000)
    resumed = [wire.server_hello().pre_shared_key is not None for wire in stage.finish()]
    require(resumed == [False, True], "the second handshake was not resumed")


def chacha20(stage: Stage) -> None:
    stage.start(dict.fromkeys(Side, "--chacha20"))
    exchange(stage, 1, 500_000)
    [wire] = stage.finish()
    require(wire.server_hello().cipher_suite == CipherSuite.TLS_CHACHA20_POLY1305_SHA256, "another cipher was chosen")


def key_update(by_us: bool, stage: Stage) -> None:
    starter = stage.ours if by_us else stage.ours.other

    def followed_updates(wire: Wire) -> int:
        first_users = {packet.generation: packet.datagram.sender for packet in reversed(wire.packets)}
        followed = {packet.generation for packet in wire.sent_by(starter.other)} - {0}
        return sum(first_users[generation] is starter for generation in followed)

    stage.start({starter: "--update-keys"})
    stage.connect()
    # RFC 9001 6.5: updates are three probe timeouts apart, which can be seconds on a busy machine.
    for _ in range(8):
        for _ in range(6):
            time.sleep(0.4)
            stage.tell("echo 1 150000")
        if followed_updates(*stage.wires()) >= KEY_UPDATES_MIN:
            break
    updates = followed_updates(*stage.finish())
    require(updates >= KEY_UPDATES_MIN, f"{updates} updates by the {starter} were followed")


def amplification_limit(stage: Stage) -> None:
    ends: list[float] = []

    def impair(datagram: Datagram) -> None:
        """Silences the client for a while after its first flight."""
        if datagram.sender is SERVER and not ends:
            ends.append(datagram.time + 1.5)
        if datagram.sender is CLIENT and ends and datagram.time < ends[0]:
            drop(datagram)

    stage.start(certificate="large")
    exchange(stage, 1, 1000, 0.05, impair)
    [wire] = stage.finish()
    early = [datagram for datagram in wire.record if datagram.time < ends[0] and datagram.delivered]
    received, sent = (sum(len(datagram.sent) for datagram in early if datagram.sender is side) for side in Side)
    flight = max(frame.fields[0] for _, frame in wire.frames(SERVER, "CRYPTO"))
    require(flight > 3 * received, "the server's flight fitted the limit")
    require(sent <= 3 * received, f"over the limit: {sent} bytes for {received}")


def ipv6(stage: Stage) -> None:
    stage.start(host="::1")
    relay = stage.connect()
    stage.tell("echo 1 500000")
    stage.finish()
    require(relay.client_host == "::1", "the client did not use IPv6")


def require_validated(wire: Wire, path: int) -> None:
    def payloads(sender: Side, name: str) -> set[bytes]:
        return {frame.fields[0] for packet, frame in wire.frames(sender, name) if packet.datagram.path == path}

    require(any(packet.datagram.path == path for packet, _ in wire.frames(SERVER, "STREAM")), f"no data on path {path}")
    require(payloads(SERVER, "PATH_CHALLENGE") & payloads(CLIENT, "PATH_RESPONSE"), f"path {path} was not validated")


def rebinding(hosts: list[str], after: int, stage: Stage) -> None:
    stage.start()
    relay = stage.connect()
    stage.tell("echo 1 100000")
    for host in hosts:
        time.sleep(0.3)
        relay.rebind(host, after)
        stage.tell("echo 1 300000")
    [wire] = stage.finish()
    for path in range(len(hosts)):
        require_validated(wire, path + 1)


def migration(stage: Stage) -> None:
    stage.start()
    stage.connect()
    stage.tell("echo 1 100000")
    stage.tell("migrate")
    stage.tell("echo 1 300000")
    [wire] = stage.finish()
    require_validated(wire, 1)
    old, new = ({packet.destination for packet in wire.sent_by(CLIENT) if packet.datagram.path == n} for n in (0, 1))
    require(new - old, "the client took no new connection ID")
    # RFC 9000 9.5. MsQuic changes its address and its ID in two separate calls, so only our client is held to it.
    require(stage.ours is SERVER or not old & new, "the client used one connection ID on both paths")


def stateless_reset(stage: Stage) -> None:
    stage.start()
    stage.connect()
    stage.tell("echo 1 1000")
    # Lets the last acknowledgements arrive, so that it is the next stream that finds the server gone.
    time.sleep(0.5)
    stage.restart_server()
    stage.tell("echo 1 1000", expected="reset")
    [wire] = stage.finish()
    require(wire.sent_by(SERVER)[-1].number is None, "the server's last datagram was an ordinary packet")


def datagrams(stage: Stage) -> None:
    sizes = [1, 10, 100, 500, 1000, 1100]
    stage.start()
    stage.connect()
    for size in sizes:
        stage.tell(f"datagram {size}")
    [wire] = stage.finish()
    for side in Side:
        require([len(frame.fields[0]) for _, frame in wire.frames(side, "DATAGRAM")] == sizes, "other DATAGRAM frames")


@dataclass
class Case:
    play: Callable[[Stage], None]
    summary: str


CASES = {
    "handshake": Case(handshake, "One echo and a close. No Retry, padded Initials, HANDSHAKE_DONE."),
    "transfer": Case(transfer, "Three streams of 2 MB each way, which need new flow-control credit."),
    "multiplexing": Case(multiplexing, "2,000 streams, which need MAX_STREAMS."),
    "handshake-loss": Case(partial(harmed_handshakes, drop), "Seven full handshakes, each losing other datagrams."),
    "transfer-loss": Case(partial(harmed_transfer, drop), "1 MB each way with 2% loss."),
    "handshake-corruption": Case(partial(harmed_handshakes, corrupt), "The same seven, with a byte changed."),
    "transfer-corruption": Case(partial(harmed_transfer, corrupt), "1 MB each way with 2% corrupted."),
    "long-rtt": Case(long_rtt, "A round trip of 1.5 s, so that the client repeats its Initial."),
    "black-hole": Case(partial(black_hole, 2), "Nothing passes for 2 s in the middle of a transfer."),
    "long-outage": Case(partial(black_hole, 5), "The same for 5 s."),
    "longer-outage": Case(partial(black_hole, 10), "The same for 10 s, after which our client suspects its socket."),
    "retry": Case(retry, "The server sends a Retry."),
    "resumption": Case(resumption, "The second connection's ServerHello accepts a pre-shared key."),
    "chacha20": Case(chacha20, "The ServerHello names ChaCha20, and 500 KB pass each way."),
    "key-update-ours": Case(partial(key_update, True), "Moorline starts two or more updates, and the peer follows."),
    "key-update-theirs": Case(partial(key_update, False), "The peer starts two or more updates, and Moorline follows."),
    "amplification": Case(amplification_limit, "A 13 KB certificate and a silenced client. At most 3x is sent."),
    "ipv6": Case(ipv6, "500 KB each way over `::1`."),
    "rebind-port": Case(
        partial(rebinding, ["127.0.0.1"] * 2, 0), "Two new ports while idle. The server validates each."
    ),
    "rebind-port-busy": Case(partial(rebinding, ["127.0.0.1"] * 2, 30), "The same in mid-transfer."),
    "rebind-address": Case(
        partial(rebinding, ["127.0.0.2", "127.0.0.3"], 30), "Two new addresses in mid-transfer, each validated."
    ),
    "migration": Case(migration, "The client takes a new socket and connection ID. The server validates the path."),
    "stateless-reset": Case(stateless_reset, "The server is killed and restarted. The client reports a reset."),
    "datagrams": Case(datagrams, "DATAGRAM frames of 1 to 1,100 bytes are echoed."),
}
