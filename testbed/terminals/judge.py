"""Judges a record of play.py against docs/rooms.md: judge.py FOLDER. With --lies, plants lies in a clean one."""

import graphlib
import json
import re
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

NEVER, FIRST_ROOM = 1e18, 1 << 31
GRACE_S, GONE_S = 30, 75  # A killed player's connection times out within 40 s, and then its grace begins.
SKEW_S = 1  # Standard output and standard error are separate pipes.
Message = tuple[int, int]


def line(run: int, ticket: int, length: int) -> str:
    return (f"{run}.{ticket}.{length}." * length)[:length]


def digest(heard: str) -> str:
    found = re.match(r"(\w+): (\d+)\.(\d+)\.(\d+)\.", heard)
    is_whole = found and heard == f"{found[1]}: {line(int(found[2]), int(found[3]), int(found[4]))}"
    return " ".join(found.groups()[:3]) if found and is_whole else "garbled -1 0"


@dataclass
class Run:
    id: int
    room: int
    name: str
    start: float
    has_history: bool
    ending: str = ""
    code: int | None = None
    times: defaultdict[str, float] = field(default_factory=lambda: defaultdict(lambda: NEVER))
    said: list[tuple[float, int]] = field(default_factory=list)
    heard: list[tuple[float, str, Message]] = field(default_factory=list)
    gaps: list[tuple[float, bool]] = field(default_factory=list)
    fates: dict[int, str] = field(default_factory=dict)
    listed: set[str] = field(default_factory=set)
    presence: list[tuple[float, str, str]] = field(default_factory=list)
    away: list[list[float]] = field(default_factory=list)

    def read_told(self, at: float, text: str) -> None:
        if found := re.search(r" in room \d+(?:, with (.*))?$", text):
            self.times["entered"], self.listed = at, set((found[1] or "").split(", ")) - {""}
        elif found := re.search(r"(\w+) has (joined|left)$", text):
            self.presence.append((at, found[1], found[2]))
        elif found := re.search(r"(refused|not sent|perhaps not heard): \d+\.(\d+)\.", text):
            self.fates[int(found[2])] = found[1]
        elif "missed here" in text:
            self.gaps.append((at, "begun again" in text))
        elif "out of touch" in text:
            self.away.append([at, NEVER])
        elif "back in touch" in text:
            self.away[-1][1] = at


class Verdict:
    def __init__(self, lines: list[str], budget: int, loses_logs: bool, troubles: list[str]) -> None:
        self.loses_logs, self.seen, self.peak = loses_logs, Counter[str](), 0
        self.broken = defaultdict[str, list[object]](list, {each: [] for each in troubles})
        self.runs: dict[int, Run] = {}
        self.first_heard: dict[Message, float] = {}
        self.short_at, self.gap_ages = NEVER, list[float]()
        for stamp, kind, number, *rest in map(str.split, lines):
            at = float(stamp)
            if kind == "held":
                self.peak = max(self.peak, int(rest[0]))
                # History yields at a quarter of the budget, and a sample may miss the peak.
                self.short_at = min(self.short_at, at - 1 if int(rest[0]) > budget / 5 else NEVER)
            elif kind == "start":
                self.runs[int(number)] = Run(int(number), int(rest[0]), rest[1], at, "--history" in rest)
            else:
                self.read(self.runs[int(number)], at, kind, rest)
        for room in {run.room for run in self.runs.values()}:
            runs = [run for run in self.runs.values() if run.room == room]
            self.judge_order(runs)
            logged = {run.id: self.logged(run) for run in runs}
            for run in runs:
                self.judge_exit(run)
                self.judge_gaps(run, logged)
                self.judge_presence(run, {other.name: other for other in runs if other is not run})
        self.require(self.seen["owed"], "nothing to judge")

    def require(self, holds: object, rule: str, *where: object) -> None:
        if not holds:
            self.broken[rule].append(where)

    def read(self, run: Run, at: float, kind: str, rest: list[str]) -> None:
        run.times[kind] = at
        if kind == "said":
            run.said.append((at, int(rest[0])))
        elif kind == "heard":
            run.heard.append((at, rest[0], message := (int(rest[1]), int(rest[2]))))
            self.first_heard.setdefault(message, at)
        elif kind == "told":
            run.read_told(at, " ".join(rest))
        elif kind == "ask":
            run.ending = rest[0]
        elif kind == "exit":
            run.code = int(rest[0])

    def judge_order(self, runs: list[Run]) -> None:
        order = graphlib.TopologicalSorter[Message]()
        for run in runs:
            due = Counter[int]()
            for _, name, (number, ticket) in run.heard:
                sender, where = self.runs.get(number, run), (run.id, number, ticket)
                is_for_it = sender is not run and sender.room == run.room and ticket < len(sender.said)
                self.require(is_for_it and name == sender.name, "a wrong message or name", *where)
                self.require(ticket >= due[number], "a repeat, or out of its sender's order", *where)
                self.require(sender.fates.get(ticket) not in ("refused", "not sent"), "heard though not sent", *where)
                due[number] = ticket + 1
            for one, other in pairwise(run.heard):
                order.add(other[2], one[2])
            self.seen.update(runs=1, said=len(run.said), heard=len(run.heard), outages=len(run.away))
        try:
            order.prepare()
        except graphlib.CycleError as error:
            self.require(False, "two orders", error.args[1][:4])

    def logged(self, run: Run) -> dict[int, float]:
        """The lines that were heard or confirmed, each with a time by which the log had it."""
        logged, by = {}, run.times["exit"] if run.ending == "eof" else NEVER
        for ticket in reversed(range(len(run.said))):
            by = min(by, heard := self.first_heard.get((run.id, ticket), NEVER))
            if heard < NEVER or by < NEVER and ticket not in run.fates and run.ending != "kill":
                logged[ticket] = by
        return dict(reversed(logged.items()))

    def judge_exit(self, run: Run) -> None:
        self.seen[f"exit {run.code}"] += 1
        self.seen.update(run.fates.values())
        self.require(run.times["hang"] == NEVER, "a hang", run.id)
        self.require(run.ending, "an unasked end", run.id)
        self.require(run.ending == "kill" or run.code == bool(run.gaps or run.fates), "a wrong exit code", run.id)
        self.require(run.ending != "eof" or "not sent" not in run.fates.values(), "a line was given up", run.id)
        self.require(self.loses_logs or "perhaps not heard" not in run.fates.values(), "an unknown fate", run.id)

    def judge_gaps(self, run: Run, logged: dict[int, dict[int, float]]) -> None:
        """Each line that it missed lies in a gap that it was told of, and each gap has a cause."""
        heard, missed = {message: at for at, _, message in run.heard}, defaultdict(list)
        has_past = run.has_history and not self.loses_logs and run.times["entered"] < self.short_at
        since, until = run.times["entered"] - 9 * has_past, run.times["ask"] if run.ending != "kill" else 0
        for number, tickets in logged.items():
            after, hole = 0.0, list[tuple[float, int]]()
            for ticket, by in [*tickets.items(), (-1, NEVER)] if number != run.id else []:
                if (number, ticket) in heard or ticket < 0:
                    before = heard.get((number, ticket), NEVER)
                    if hole:
                        gaps = [at for at, _ in run.gaps if after - SKEW_S < at < before + SKEW_S]
                        self.require(gaps and hole[-1][0] < gaps[-1], "a silent gap", run.id, number, ticket, len(hole))
                        for said in hole:
                            missed[next((at for at in gaps if at > said[0]), NEVER)].append(said)
                    after, hole = before, []
                    self.seen["owed"] += ticket >= 0
                elif (after or self.runs[number].said[ticket][0] > since) and by < until:
                    hole.append(self.runs[number].said[ticket])
        for at, is_lost in run.gaps:
            self.seen["gaps for a lost log" if is_lost else "gaps for history"] += 1
            self.require(self.loses_logs or not is_lost, "a log was lost", run.id)
            if not is_lost:
                age = at - min(missed[at], default=(at, 0))[0]
                sizes = (size + 64 for it in logged for when, size in self.runs[it].said if at - age <= when < at)
                is_outrun = age > 9 and sum(sizes) > 240 << 10 or age > 119
                self.require(is_outrun or at > self.short_at, "a gap within the history", run.id, round(age, 1))
                has_slept = run.times["nap"] < at
                self.require(has_slept or at > self.short_at, "a gap for a player that was awake", run.id, round(age))
                self.gap_ages += [round(age, 1)] * (not is_outrun)

    def judge_presence(self, run: Run, others: dict[str, Run]) -> None:
        def may_be_gone(other: Run, at: float) -> bool:
            lapses = [other.times["nap"], other.times["ask"], *(start for start, end in other.away if end - start > 25)]
            return min(lapses) + GRACE_S - SKEW_S < at or other.ending != "kill" and other.times["ask"] < at

        def must_be_gone(other: Run, at: float) -> bool:
            return other.times["exit"] + (GONE_S if other.ending == "kill" else 0) < at

        present, entered = set(run.listed), run.times["entered"]
        for name, other in others.items() if not run.has_history and entered < NEVER else []:
            is_in = other.times["entered"] < run.start and not may_be_gone(other, entered) and not self.loses_logs
            self.require(name in present or not is_in, "a player was not listed", run.id, name)
            self.require(name not in present or not must_be_gone(other, run.start), "a ghost was listed", run.id, name)
        for at, name, what in run.presence:
            if name != run.name and at < min(run.gaps, default=(NEVER,))[0]:
                self.require((name in present) == (what == "left"), f"{what} twice", run.id, name)
                self.require(what == "joined" or may_be_gone(others[name], at), "left too soon", run.id, name)
                present ^= {name}
                self.seen["killed players seen to go"] += what == "left" and others[name].ending == "kill"
        for name in present & others.keys() if run.ending != "kill" and not run.gaps else []:
            self.require(not must_be_gone(others[name], run.times["ask"]), "a ghost stayed", run.id, name)


def judge(folder: Path, lines: list[str] | None = None) -> Verdict:
    lines = lines or (folder / "players").read_text().splitlines()
    return Verdict(lines, **json.loads((folder / "scene.json").read_text()))


def report(folder: Path) -> bool:
    verdict = judge(folder)
    print(f"  {dict(+verdict.seen)}, {verdict.peak / (1 << 20):.1f} MiB at most")
    awake = [run for run in verdict.runs.values() if run.times["nap"] == NEVER]
    lags = (at - max(verdict.first_heard[it], run.times["entered"]) for run in awake for at, _, it in run.heard)
    print(f"  a player that was awake was up to {max(lags, default=0):.1f} s behind its room")
    if ages := sorted(verdict.gap_ages):
        print(f"  {len(ages)} gaps in less than the usual history, of {ages[0]} to {ages[-1]} s")
    for rule, cases in verdict.broken.items():
        print(f"  BROKEN {len(cases)} {rule}: {cases[:4]}")
    return bool(verdict.broken)


def plant(folder: Path) -> bool:
    lines, clean = (folder / "players").read_text().splitlines(), judge(folder)
    assert not clean.broken and not clean.loses_logs and clean.short_at == NEVER, "the record must allow no loss"
    one = next(run for run in clean.runs.values() if run.name == "stay1")
    guests = [run for run in clean.runs.values() if run.room == 1 and run.ending == "eof" and "visitor" in run.name]
    guest = next(run for run in guests[1:] if not run.has_history)

    def find(pattern: str) -> list[str]:
        return [each for each in lines if re.search(pattern, each)]

    hears, (exit_line,), (gone,) = (
        find(f" heard {one.id} "),
        find(f" exit {one.id} "),
        find(f" told {one.id} .*kill1 has left"),
    )
    first, second = next((a, b) for a, b in pairwise(hears) if len({a.split()[3], b.split()[3], "kill1"}) == 3)
    heard, (listing,) = hears[len(hears) // 2], find(f" told {guest.id} .* in room")
    told, failed = f"{heard.split()[0]} told {one.id}", {exit_line: exit_line[:-1] + "1"}
    lies = {
        "a dropped line": {heard: ""},
        "a repeat": {heard: f"{heard}\n{heard}"},
        "two senders swapped": {first: second, second: first},
        "a cut tail": dict.fromkeys(hears[-5:], ""),
        "exit 0 for a line that nobody heard": dict.fromkeys(find(f" heard .* {guest.id} {len(guest.said) - 1}$"), ""),
        "another's name": {heard: heard.replace(heard.split()[3], "nobody")},
        "exit 1 for nothing": failed,
        "a needless gap": {heard: f"{told} missed here", **failed},
        "a log lost for nothing": {heard: f"{told} missed here: begun again", **failed},
        "not sent, but heard": {heard: f"{heard}\n{told} not sent: {one.id}.50.", **failed},
        "an unknown fate": {heard: f"{heard}\n{told} perhaps not heard: {one.id}.50.", **failed},
        "a killed player never goes": {gone: ""},
        "a killed player has no grace": {gone: f"{one.start + 20} {gone.split(maxsplit=1)[1]}"},
        "a player is not listed": {listing: listing.replace("stay1", "")},
    }
    missed = 0
    for name, lie in lies.items():
        rules = judge(folder, [it for each in lines for it in lie.get(each, each).splitlines()]).broken
        missed += not rules
        print(f"{name}: {'; '.join(rules) or 'MISSED'}")
    return bool(missed)


if __name__ == "__main__":
    sys.exit((plant if "--lies" in sys.argv else report)(Path(sys.argv[1])))
