"""Judges a record, and then shows that each rule catches doctored copies of it."""

import argparse
import copy
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from .doctor import Doctoring
from .record import Lane
from .rules import CONNECTION_RULES, LANE_RULES, ConnectionRule, LaneRule

EXAMPLES = 5
# These are judged only on a clean path with CPU to spare, or need two phones that happen to overlap, or a long outage.
MAY_GO_UNTESTED = {"P1 deadline", "P5 prompt ACK", "P1 room complete", "P2 whole timeout"}
# These need a path that loses nothing, or a request that is under way at a drain.
MAY_GO_UNTESTED |= {"P5 overload bound", "P5 prompt return", "drain answers"}


@dataclass
class Verdict:
    rule: str
    cases: list[str | None]
    caught: list[bool]

    @property
    def complaints(self) -> list[str]:
        return [case for case in self.cases if case]

    @property
    def word(self) -> str:
        if self.complaints:
            return "BROKEN"
        if not self.cases:
            return "not judged" if self.rule in MAY_GO_UNTESTED else "UNTESTED"
        return "kept" if all(self.caught) else "UNPROVEN"


def catches(rule: ConnectionRule, doctoring: Doctoring, lanes: list[Lane]) -> bool:
    """Doctors the first connection that allows it and that the rule has passed, and asks the rule again."""
    for lane in lanes:
        for true in lane.connections.values():
            if set(rule(lane, true)) != {None}:
                continue
            doctored = copy.deepcopy(true)
            if doctoring(lane, doctored):
                return any(rule(lane, doctored))
    return False


def catches_in_lane(rule: LaneRule, doctoring: Callable[[Lane], None], lanes: list[Lane]) -> bool:
    for lane in lanes:
        if set(rule(lane)) == {None}:
            doctoring(lane)
            return any(rule(lane))
    return False


def judge(lanes: list[Lane]) -> list[Verdict]:
    verdicts = []
    for name, (rule, doctorings) in CONNECTION_RULES.items():
        cases = [
            case and f"{lane.name}, connection {number}: {case}"
            for lane in lanes
            for number, connection in lane.connections.items()
            for case in rule(lane, connection)
        ]
        verdicts.append(Verdict(name, cases, [catches(rule, doctoring, lanes) for doctoring in doctorings]))
    found = {
        name: [case and f"{lane.name}: {case}" for lane in lanes for case in lane_rule(lane)]
        for name, (lane_rule, _) in LANE_RULES.items()
    }
    # Lanes are too large to copy, so they are doctored only now that all has been judged.
    for name, (lane_rule, changes) in LANE_RULES.items():
        caught = [catches_in_lane(lane_rule, change, lanes[index:]) for index, change in enumerate(changes)]
        verdicts.append(Verdict(name, found[name], caught))
    return verdicts


def describe(lane: Lane) -> str:
    established = [connection for connection in lane.connections.values() if connection.established]
    streams = [stream for connection in established for stream in connection.streams.values()]
    read = sum(stream.client.total("got") + stream.server.total("got") for stream in streams)
    ends = Counter(connection.client.how("end") for connection in established)
    peak = max(sample["values"]["connections"] for sample in lane.metrics)
    load = median(sample["values"]["load_permille"] for sample in lane.metrics) / 10
    refused = sum(connection.client.how("end") == "refused" for connection in lane.connections.values())
    return (
        f"{lane.name}: {len(established)} connections {dict(ends)}, {refused} refused, {len(streams)} streams, "
        f"{read / 1e6:.0f} MB read; the server held up to {peak:.0f}, at a median load of {load:.0f}%"
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    parser.add_argument("record", type=Path, help="a directory with the pad, and a folder for each lane")
    lanes = [Lane(path) for path in sorted(parser.parse_args().record.iterdir(), reverse=True) if path.is_dir()]
    print(*map(describe, lanes), sep="\n")
    verdicts = judge(lanes)
    print(f"\n{'rule':22}{'cases':>9}{'broken':>8}{'doctored caught':>17}")
    for verdict in verdicts:
        caught = f"{sum(verdict.caught)} of {len(verdict.caught)}"
        print(f"{verdict.rule:22}{len(verdict.cases):9}{len(verdict.complaints):8}{caught:>17}  {verdict.word}")
        for complaint in verdict.complaints[:EXAMPLES]:
            print(f"    {complaint}")
    return int(any(verdict.word not in ("kept", "not judged") for verdict in verdicts))


sys.exit(main())
