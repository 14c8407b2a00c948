"""Judges a record, and then shows that each rule catches doctored copies of it."""

import argparse
import gc
import os
import pickle
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path
from statistics import median

from . import take_overs
from .doctor import Doctoring
from .record import Lane
from .rules import CONNECTION_RULES, LANE_RULES, ConnectionRule, LaneRule

EXAMPLES = 5
CAUGHT = 3
PROCESSES = 4
LANES: list[Lane] = []
# A quick run may have no case of these. They are judged only on a clean path with CPU to spare,
# or need two phones that happen to overlap, or a long outage.
RARE = {"P1 deadline", "P5 prompt ACK", "P1 room complete", "P2 whole timeout"}
# These need a path that loses nothing, or a request that is under way at a drain.
RARE |= {"P5 overload bound", "P5 prompt return", "drain answers"}
# Only Moorline confirms a close.
RARE |= {"P1 true close"}
# A quick run plays no take-over.
OF_TAKE_OVERS = {name for name in CONNECTION_RULES | LANE_RULES if name.startswith("take-over")}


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
            return "UNTESTED"
        return "kept" if all(self.caught) else "UNPROVEN"


def catches(rule: ConnectionRule, doctoring: Doctoring, lanes: list[Lane]) -> bool:
    """Doctors the first connection that allows it and that the rule has passed, and asks the rule again."""
    for lane in lanes:
        for true in lane.connections.values():
            if set(rule(lane, true)) != {None}:
                continue
            doctored = pickle.loads(pickle.dumps(true))
            if doctoring(lane, doctored):
                return any(rule(lane, doctored))
    return False


def catches_in_lane(rule: LaneRule, doctoring: Callable[[Lane], None], lanes: list[Lane]) -> bool:
    for lane in lanes:
        if set(rule(lane)) == {None}:
            # A lane is too large to copy, so a child process doctors its own.
            if (child := os.fork()) == 0:
                doctoring(lane)
                os._exit(CAUGHT if any(rule(lane)) else 0)
            return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == CAUGHT
    return False


def judge(name: str) -> Verdict:
    if name in LANE_RULES:
        lane_rule, changes = LANE_RULES[name]
        cases = [case and f"{lane.name}: {case}" for lane in LANES for case in lane_rule(lane)]
        return Verdict(name, cases, [catches_in_lane(lane_rule, change, LANES) for change in changes])
    rule, doctorings = CONNECTION_RULES[name]
    cases = [
        case and f"{lane.name}, connection {number} on {connection.dial['stack']}: {case}"
        for lane in LANES
        for number, connection in lane.connections.items()
        for case in rule(lane, connection)
    ]
    return Verdict(name, cases, [catches(rule, doctoring, LANES) for doctoring in doctorings])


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


def describe_take_overs(lane: Lane) -> str:
    outcomes = Counter((x.blow, x.codes) for x in lane.take_overs)
    lines = [f"{count} with the blow {blow} and the exit codes {codes}" for (blow, codes), count in outcomes.items()]
    lost = sum("victim" in fault.event for fault in lane.faults)
    late = [came - due for c in lane.connections.values() for _, _, due, came in take_overs.delays(lane, c)]
    longest = max(x.settled - x.began for x in lane.take_overs)
    summary = (
        f"{lane.name}: {len(lane.take_overs)} take-overs of up to {longest:.1f} s, {lost} of which became crashes; "
        f"of {len(late)} delays {sum(x > take_overs.LATE_S for x in late)} were over 150 ms, "
        f"and the worst {max(late, default=0) * 1000:.0f} ms, waits for a CPU included"
    )
    return "\n    ".join([summary, *lines])


def main() -> int:
    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    parser.add_argument("record", type=Path, help="a directory with the pad, and a folder for each lane")
    parser.add_argument("--quick", action="store_true", help="the record is too short to have a case of every rule")
    options = parser.parse_args()
    # The record is millions of objects that live to the end, and that the judging processes share.
    gc.disable()
    LANES.extend(Lane(path) for path in sorted(options.record.iterdir(), reverse=True) if path.is_dir())
    taken_over = [lane for lane in LANES if lane.take_overs]
    print(*map(describe, LANES), *map(describe_take_overs, taken_over), sep="\n", flush=True)
    with get_context("fork").Pool(min(PROCESSES, len(os.sched_getaffinity(0)))) as pool:
        verdicts = pool.map(judge, [*CONNECTION_RULES, *LANE_RULES], chunksize=1)
    excused = RARE if taken_over else RARE | OF_TAKE_OVERS
    if options.quick and (left_out := [it for it in verdicts if it.rule in excused and not it.cases]):
        print("\nLeft to the whole audit:", ", ".join(it.rule for it in left_out))
        verdicts = [it for it in verdicts if it not in left_out]
    print(f"\n{'rule':22}{'cases':>9}{'broken':>8}{'doctored caught':>17}")
    for verdict in verdicts:
        caught = f"{sum(verdict.caught)} of {len(verdict.caught)}"
        print(f"{verdict.rule:22}{len(verdict.cases):9}{len(verdict.complaints):8}{caught:>17}  {verdict.word}")
        for complaint in verdict.complaints[:EXAMPLES]:
            print(f"    {complaint}")
    return int(any(verdict.word != "kept" for verdict in verdicts))


sys.exit(main())
