"""Rules about a server as a whole."""

from .record import SKEW_S, Cases, Lane, require

FORCED = [
    "reset_key_rotations_total",
    "id_reissues_total",
    "key_updates_total",
    "partition_moves_total",
    "path_changes_total",
    'handshake_failures_total{cause="alpn"}',
    'handshake_failures_total{cause="tls"}',
    'handshake_failures_total{cause="peer_closed"}',
]
HINT_S = 2


def listener(lane: Lane) -> Cases:
    """A server stops accepting, and exits, only when it is told to. A drain exits with 0."""
    for stop in lane.stops:
        told = any(f.kind == "drain" and f.begin - SKEW_S < stop < f.restarted for f in lane.faults)
        yield require(told, f"accepting stopped at {stop}")
    deaths = [fault for fault in lane.faults if fault.kind in ("kill", "drain") and "victim" not in fault.event]
    codes = [event["code"] for event in lane.servers.named("exit")]
    expected = [-9 if death.kind == "kill" else 0 for death in deaths]
    yield require(codes == expected, f"the server's exit codes were {codes}, not {expected}")


def hints(lane: Lane) -> Cases:
    """With its state directory, a restarted server resets 90% of silent phones within 2 s."""
    for kill in lane.faults:
        if kill.leaves_hints:
            sleepers = (c for c in lane.connections.values() if c.dial["role"] == "Sleeper" and lane.death(c) is kill)
            ends = [c.client.when("end") for c in sleepers if c.client.when("up") < kill.begin < c.client.when("end")]
            prompt = sum(end < kill.end + HINT_S for end in ends)
            if ends:
                yield require(prompt >= 0.9 * len(ends), f"only {prompt} of {len(ends)} were reset promptly")


def no_repairs(lane: Lane) -> Cases:
    """No audit repair, panic or refused reload is ever counted."""
    for sample in lane.metrics:
        for name in ("audit_repairs_total", "panics_total", "reloads_refused_total"):
            yield require(not sample["values"].get(name), f"{name} was not 0 at {sample['t']}")


def forced(lane: Lane) -> Cases:
    """Rotations, new IDs, key updates, moves, new paths and bad handshakes really happened."""
    for name in FORCED + (["xdp_datagrams_sent_total"] if lane.clients.first("begin")["xdp"] else []):
        yield require(any(sample["values"][name] for sample in lane.metrics), f"{name} stayed 0")


def background(lane: Lane) -> Cases:
    """The clients exit with 0, and the background load finds no promise broken."""
    yield require(lane.load.get("promises_kept"), f"{lane.load.get('broken')}: {lane.load.get('by_cause')}")
    codes = [event["code"] for event in lane.clients.named("exit")]
    yield require(codes == [0, 0], f"the clients' exit codes were {codes}")
