"""Reads a lane's files: what was done to one server, and what each end of each connection saw."""

import json
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Event = dict[str, Any]
# One item each time that a rule is put to the test: None if it held, or else what went wrong.
Cases = Iterator[str | None]

# How far apart two processes can note the same moment, on two machines.
SKEW_S = 0.25
# How long a restarted server's phones take to dial again, all at once.
RECOVERY_S = 3
# The servers' deadline for a handshake.
HANDSHAKE_TIMEOUT_S = 10
# The servers' `--drain-timeout`.
DRAIN_TIMEOUT_S = 4
# The ends of a connection that this end closed.
OWN_CLOSES = ("closed", "closed_delivered")
# How long after a take-over its bound on delay stands in for the others.
CATCH_UP_S = 1
# How often the harness asks the kernel for the threads' waits.
LAG_SAMPLE_S = 0.05


def require(holds: object, complaint: str) -> str | None:
    return None if holds else complaint


class Events(list[Event]):
    def named(self, *names: str) -> list[Event]:
        return [event for event in self if event["e"] in names]

    def first(self, *names: str) -> Event:
        """The event, or an empty one."""
        return next((event for event in self if event["e"] in names), {})

    def when(self, name: str) -> float:
        return float(self.first(name).get("t", math.inf))

    def how(self, name: str) -> str | None:
        return self.first(name).get("how")

    def total(self, name: str) -> int:
        return sum(event["n"] for event in self.named(name))


@dataclass
class Stream:
    client: Events = field(default_factory=Events)
    server: Events = field(default_factory=Events)

    @property
    def header(self) -> bytes:
        return bytes.fromhex(self.client.first("open").get("hex", ""))

    @property
    def kind(self) -> str:
        return self.header[:1].decode()


@dataclass
class Connection:
    client: Events = field(default_factory=Events)
    server: Events = field(default_factory=Events)
    datagrams: Events = field(default_factory=Events)
    streams: dict[int, Stream] = field(default_factory=lambda: defaultdict(Stream))

    @property
    def dial(self) -> Event:
        return self.client.first("dial")

    @property
    def established(self) -> bool:
        return bool(self.client.first("up"))

    @property
    def idle_timeout(self) -> float:
        """It is at least three probe timeouts (RFC 9000 10.1)."""
        probe_timeout = 3 * self.client.first("up").get("rtt", 0)
        return float(max(self.dial["idle"], 3 * probe_timeout))

    @property
    def silence_max(self) -> float:
        """How long the phone may wait for a lost server. Its idle timer restarts with a keep-alive."""
        return float(self.idle_timeout + self.dial["keep_alive"] + 2)

    @property
    def server_silence_max(self) -> float:
        """P2 adds a third of the timeout and 50 ms."""
        return min(self.idle_timeout * 4 / 3 + 0.05 + SKEW_S, self.silence_max)


@dataclass
class Fault:
    event: Event
    restarted: float = math.inf
    end: float = math.inf

    @property
    def kind(self) -> str:
        return str(self.event["e"])

    @property
    def begin(self) -> float:
        return float(self.event["t"])

    @property
    def length(self) -> float:
        return self.end - self.begin

    @property
    def recovered(self) -> float:
        """Probes back off exponentially, so the first after an outage can take as long again."""
        return self.end + min(self.length, RECOVERY_S) + (RECOVERY_S if self.kind in ("kill", "drain") else 0.5)

    @property
    def leaves_hints(self) -> bool:
        return (self.event.get("state"), self.event.get("secret")) == ("kept", "kept")

    def can_time_out(self, connection: Connection) -> bool:
        return bool(2 * self.length + connection.dial["keep_alive"] >= connection.dial["idle"])


@dataclass
class TakeOver:
    began: float
    # When one of the two processes had gone, or the next take-over began.
    settled: float
    # What was done, and to which process.
    blow: tuple[str, str] | None
    # The old process's exit code and the new one's, or None for one that stayed.
    codes: tuple[int | None, int | None]

    @classmethod
    def of(cls, event: Event) -> "TakeOver":
        blow, codes = event["blow"], event["codes"]
        return cls(
            event["began"], event["settled"], blow and (blow["kind"], blow["victim"]), (codes["old"], codes["new"])
        )

    def __str__(self) -> str:
        return f"the take-over of {self.began:.3f}" + (
            " with a {} of the {} process".format(*self.blow) if self.blow else ""
        )


def read_events(path: Path) -> Events:
    # What follows the last newline is empty, or a line that SIGKILL cut short.
    return Events(json.loads(line) for line in path.read_text().split("\n")[:-1])


class Lane:
    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.recorded = self.name.startswith("recorder")
        self.pad = (directory.parent / "pad").read_bytes()
        self.servers = read_events(directory / "faults.jsonl")
        self.clients = read_events(directory / "clients.jsonl")
        self.lossy = bool(self.clients.first("begin")["lossy"])
        load = directory / "load.json"
        self.load: Event = json.loads(load.read_text()) if load.exists() else {}
        self.metrics = self.servers.named("metrics")
        self.lags = sorted((e["t"], e["since"]) for e in self.servers.named("behind") + self.clients.named("behind"))
        self.take_overs = sorted(map(TakeOver.of, self.servers.named("take_over")), key=lambda x: x.began)
        self.stops: list[float] = []
        self.last_notes: dict[str, float] = {}
        self.connections: dict[int, Connection] = defaultdict(Connection)
        self._add(directory / "client.jsonl", "client")
        for path in sorted(directory.glob("server-*.jsonl"), key=lambda path: int(path.stem.removeprefix("server-"))):
            self._add(path, "server")
        self.faults: list[Fault] = []
        self.faults_after_commits: list[Fault] = []
        for fault in self._faults():
            (self.faults_after_commits if self._came_after_the_commit(fault) else self.faults).append(fault)

    def _faults(self) -> list[Fault]:
        faults: list[Fault] = []
        for event in self.servers:
            if event["e"] in ("kill", "drain", "pause", "cut"):
                faults.append(Fault(event))
            elif faults and event["e"] == "start":
                faults[-1].restarted = event["t"]
            elif faults and event["e"] == "ready":
                faults[-1].end = event["t"]
        return faults

    def _came_after_the_commit(self, fault: Fault) -> bool:
        """One commit covers all connections. So if any tick stream outlived the old process, no connection may end."""
        older = (c for c in self.connections.values() if c.client.when("up") < fault.begin - SKEW_S)
        ticks = (got for c in older for s in c.streams.values() if s.kind == "T" for got in s.client.named("got"))
        return fault.event.get("victim") == "old" and any(got["t"] > fault.begin + 1 for got in ticks)

    def _add(self, path: Path, side: str) -> None:
        for event in read_events(path):
            event["file"] = path.name
            self.last_notes[path.name] = event["t"]
            if event["c"] is None:
                self.stops.append(event["t"])
                continue
            connection = self.connections[event["c"]]
            place = connection if event["s"] is None else connection.streams[event["s"]]
            getattr(place, "datagrams" if event["e"] in ("in", "out") else side).append(event)

    def death(self, connection: Connection) -> Fault | None:
        """The kill or drain that ended the process which answered this connection."""
        answered = min(connection.client.when("up"), connection.client.when("end"))
        for fault in self.faults:
            # A successor serves so soon that the phone can note the old process's last answer after its first.
            last_answer = connection.dial["t"] < fault.begin and answered < fault.begin + SKEW_S
            reset = connection.client.how("end") == "reset" and connection.client.when("end") < fault.recovered
            if fault.kind in ("kill", "drain") and (answered < fault.restarted or (last_answer and reset)):
                return fault
        return None

    def killed_at(self, connection: Connection) -> float:
        death = self.death(connection)
        return death.begin if death and death.kind == "kill" else math.inf

    def killed_behind_at(self, connection: Connection) -> float:
        """When the old process in which it had ended was killed. A connection that has ended does not pass."""
        end = connection.server.first("end")
        kills = (fault.begin for fault in self.faults_after_commits if fault.kind == "kill")
        ours = (kill for kill in kills if end and end["t"] <= self.last_notes[end["file"]] < kill + SKEW_S)
        return min(ours, default=math.inf)

    def lost_at(self, connection: Connection) -> float:
        """When the first fault began that the connection need not survive."""
        ends = (f.begin for f in self.faults if f.end > connection.dial["t"] and f.can_time_out(connection))
        began, up = connection.dial["t"], connection.client.when("up")
        answered = connection.server or any(stream.client.first("got") for stream in connection.streams.values())
        # The phone's half of a handshake can finish although a fault keeps the server's from its deadline.
        struck = not self.calm(began, up) and self.working_time(up, began + HANDSHAKE_TIMEOUT_S) < RECOVERY_S
        if connection.established and not answered and connection.streams and struck:
            return up
        return min(self.killed_at(connection), min(ends, default=math.inf))

    def working_time(self, since: float, until: float) -> float:
        """How much of that time had no fault and no recovery from one."""
        working = 0.0
        for fault in self.faults:
            working += max(0, min(until, fault.begin - SKEW_S) - since)
            since = max(since, fault.recovered)
        return working + max(0, until - since)

    def calm(self, since: float, until: float) -> bool:
        return not any(fault.begin - SKEW_S < until and since < fault.recovered for fault in self.faults)

    def just_resumed(self, moment: float) -> bool:
        return any(fault.kind == "pause" and fault.begin < moment < fault.recovered for fault in self.faults)

    def take_over_during(self, since: float, until: float) -> TakeOver | None:
        return next((x for x in reversed(self.take_overs) if x.began < until and since < x.settled + CATCH_UP_S), None)

    def lag(self, since: float, until: float) -> float:
        """The sum of the waits of over 10 ms for which the kernel kept a thread of either end from a CPU in that time."""
        nearby = self.lags[bisect_left(self.lags, (since, 0)) : bisect_left(self.lags, (until + 5, 0))]
        return float(sum(noted - began - LAG_SAMPLE_S for noted, began in nearby if began < until))

    def starved(self, since: float, until: float) -> bool:
        return self.lag(since, until) > 0

    def overloaded(self, since: float, until: float) -> bool:
        """The kernel says whether a thread was full, so that the server's own figure for load excuses nothing."""
        delayed = [sample for sample in self.metrics if sample["values"]["queue_delay_microseconds"] > 10_000]
        return any(since - 1 < sign["t"] < until + 1 for sign in self.servers.named("full") + delayed)
