"""Judges a record of `resume-phones` against docs/rooms.md: check.py FOLDER. With --lies, plants lies in a clean one."""

import gc
import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

NEVER = 1 << 62
Message = tuple[int, int]


@dataclass
class Fault:
    start: float
    harmed: list[int] = field(default_factory=list)
    killed: list[int] = field(default_factory=list)
    kills: list[float] = field(default_factory=list)
    all_struck: bool = False
    """Whether every copy of a log can have been lost. Only then are gaps and unknown fates allowed."""


@dataclass
class Session:
    player: str
    aborted: bool = False
    closing: int = NEVER
    outcome: list[str] = field(default_factory=list)
    members: list["Member"] = field(default_factory=list)


@dataclass
class Member:
    id: int
    session: Session
    room: int
    has_history: bool
    join: int
    entered: int = NEVER
    leave: int = NEVER
    end: str = ""
    said: list[tuple[int, bool]] = field(default_factory=list)
    events: list[tuple[int, str, list[str]]] = field(default_factory=list)
    fates: dict[int, str] = field(default_factory=dict)


class Verdict:
    def __init__(self, lines: list[str], fault: Fault) -> None:
        self.fault = fault
        self.broken: defaultdict[str, list[object]] = defaultdict(list)
        self.seen: Counter[str] = Counter()
        self.sessions: dict[int, Session] = {}
        self.members: dict[int, Member] = {}
        self.first_heard: dict[Message, int] = {}
        self.settled: dict[Message, int] = {}
        self.after: dict[Message, Message] = {}
        self.before: dict[Message, Message] = {}
        self.delays: list[tuple[int, int]] = []
        self.lag = 0
        self.read(lines)
        rooms = defaultdict(list)
        for member in self.members.values():
            rooms[member.room].append(member)
        for members in rooms.values():
            for member in members:
                self.judge_fates(member)
                self.judge_presence(member)
                self.judge_completeness(member, members, self.judge_order(member))
        for number, session in self.sessions.items():
            self.judge_close(number, session)

    def require(self, holds: object, rule: str, *where: object) -> None:
        if not holds:
            self.broken[rule].append(where)

    def read(self, lines: list[str]) -> None:
        for line in lines:
            stamp, kind, word, *rest = line.split()
            at, number = int(stamp), int(word)
            if kind == "lag":
                self.lag = max(self.lag, number)
            elif kind == "session":
                self.sessions[number] = Session(rest[0])
            elif kind in ("abort", "close"):
                self.sessions[number].aborted, self.sessions[number].closing = kind == "abort", at
            elif kind == "closed":
                self.sessions[number].outcome = rest
            elif kind == "join":
                member = Member(number, self.sessions[int(rest[0])], int(rest[1]), rest[2] == "Oldest", at)
                self.members[number] = member
                member.session.members.append(member)
            else:
                self.read_event(self.members[number], at, kind, rest)

    def read_event(self, member: Member, at: int, kind: str, rest: list[str]) -> None:
        if kind == "said":
            self.require(int(rest[0]) == len(member.said), "a ticket out of turn", member.id)
            member.said.append((at, rest[1] == "1"))
            return
        if kind == "leave":
            member.leave = at
            return
        self.require(kind != "bad", "wrong bytes", member.id)
        self.require(not member.end or kind == "dozes", "an event after the end", member.id)
        member.events.append((at, kind, rest))
        if kind == "entered":
            self.require(member.entered == NEVER, "entered twice", member.id)
            member.entered = at
        elif kind == "ended":
            member.end = rest[0]
        elif kind == "heard":
            self.first_heard.setdefault((int(rest[0]), int(rest[1])), at)
            self.settled.setdefault((int(rest[0]), int(rest[1])), at)
        elif kind == "fate":
            self.require(int(rest[0]) not in member.fates, "two fates", member.id, rest[0])
            member.fates[int(rest[0])] = rest[1]
            if rest[1] == "Confirmed":
                self.settled.setdefault((member.id, int(rest[0])), at)

    def judge_fates(self, member: Member) -> None:
        self.require(member.end, "a hang", member.id)
        asked = {"Left": min(member.leave, member.session.closing), "Closed": member.session.closing, "": 0}
        self.require(asked.get(member.end, NEVER) < NEVER, f"an unasked end: {member.end}", member.id)
        was_cut_short = member.end == "Closed"
        for ticket, (_, is_brief) in enumerate(member.said):
            fate, message = member.fates.get(ticket), (member.id, ticket)
            self.seen[
                f"fate {fate}{' at an abort or a close that gave up' * (was_cut_short and fate != 'Confirmed')}"
            ] += 1
            self.require(fate or not member.end, "no fate", *message)
            if fate in ("Expired", "Refused"):
                self.require(message not in self.first_heard, f"heard though {fate}", *message)
                self.require(is_brief or was_cut_short, f"{fate} for no reason", *message)
            self.require(fate != "Unknown" or was_cut_short or self.fault.all_struck, "an unknown fate", *message)

    def judge_presence(self, member: Member) -> None:
        present: set[str] = set()
        for _, kind, rest in member.events:
            if kind in ("entered", "gap"):
                present = set(rest[kind == "gap" :])
            elif kind in ("came", "went") and rest[0] != member.session.player:
                self.require((rest[0] in present) == (kind == "went"), f"{kind} twice", member.id, rest[0])
                present = present | {rest[0]} if kind == "came" else present - {rest[0]}
            elif kind == "heard" and rest[2] != member.session.player:
                self.require(rest[2] in present, "a message from an absent player", member.id, *rest)

    def judge_order(self, member: Member) -> set[Message]:
        """Each message has one neighbour on either side, for all who hear both. Returns what the member heard."""
        runs: list[list[Message]] = [[]]
        due: dict[int, int] = {}
        heard, newest = set(), 0
        has_gap = any(kind == "gap" for _, kind, _ in member.events)
        for at, kind, rest in member.events:
            if kind == "heard":
                message = number, ticket = int(rest[0]), int(rest[1])
                sender, where = self.members.get(number), (member.id, *message)
                if not sender or sender is member or sender.room != member.room or ticket >= len(sender.said):
                    self.require(False, "a message that was not for it", *where)
                    continue
                said = sender.said[ticket][0]
                self.require(rest[2] == sender.session.player, "a wrong name", *where)
                self.require(member.entered <= at, "heard before it entered", *where)
                self.require(ticket >= due.get(number, 0), "a repeat, or out of its sender's order", *where)
                self.require(self.settled[message] >= newest, "passed by a message that was said later", *where)
                self.require(member.has_history or self.settled[message] > member.join, "from before its join", *where)
                due[number], newest = ticket + 1, max(newest, said)
                heard.add(message)
                runs[-1].append(message)
                if said > max(member.entered, sender.entered):
                    self.delays.append((at, at - said))
            elif kind == "fate" and rest[1] == "Confirmed":
                # After a gap a confirmation need not come at its message's place.
                if has_gap:
                    runs.append([])
                else:
                    runs[-1].append((member.id, int(rest[0])))
            elif kind in ("gap", "stale"):
                runs.append([])
                self.seen["stale" if kind == "stale" else f"gap {rest[0]}"] += 1
                self.require(kind == "stale" or self.fault.all_struck, "a gap", member.id, *rest[:1])
        for one, other in (pair for run in runs for pair in pairwise(run)):
            agrees = self.after.setdefault(one, other) == other and self.before.setdefault(other, one) == one
            self.require(agrees, "a second order, or a silent gap", member.id, one, other)
        self.seen["heard"] += len(heard)
        return heard

    def judge_completeness(self, member: Member, members: list[Member], heard: set[Message]) -> None:
        """It hears what was said after it entered or last had a gap, and was in the log before it asked to leave."""
        since = max([member.entered, *(at for at, kind, _ in member.events if kind == "gap")])
        until = min(member.leave, member.session.closing) if member.end == "Left" else 0
        skips = sum(kind == "stale" for _, kind, _ in member.events)
        for sender in members:
            for ticket, (said, is_brief) in enumerate(
                sender.said if sender is not member and sender.join < until else []
            ):
                if since < said and self.settled.get(message := (sender.id, ticket), NEVER) < until:
                    self.seen["owed"] += 1
                    if message not in heard:
                        skips -= is_brief
                        self.require(is_brief and skips >= 0, "a confirmed message was missed", member.id, *message)

    def judge_close(self, number: int, session: Session) -> None:
        self.require(session.outcome or session.closing == NEVER, "a close that hangs", number)
        if session.outcome:
            unknown = sum(fate == "Unknown" for member in session.members for fate in member.fates.values())
            self.require(int(session.outcome[0]) == unknown, "a close that miscounts unknown fates", number)
            gave_up = any(member.end == "Closed" and member.said for member in session.members)
            self.seen["closes that gave up"] += gave_up and not session.aborted

    def figures(self) -> dict[str, object]:
        late = sorted(delay // 1000 for at, delay in self.delays if at > self.fault.start) or [0]
        slow = [at for at, delay in self.delays if delay > 500_000]
        return {
            "p50_p99_max_ms": [late[len(late) // 2], late[len(late) * 99 // 100], late[-1]],
            "last_over_500_ms_at_s": round((max(slow, default=self.fault.start) - self.fault.start) / 1e6, 1),
            "recorder_lag_ms": self.lag // 1000,
        }

    def report(self) -> bool:
        self.require(self.seen["owed"], "nothing to judge")
        print(" ", dict(+self.seen), self.figures())
        for rule, cases in self.broken.items():
            print(f"  BROKEN {len(cases)} {rule}: {cases[:3]}")
        return bool(self.broken)


def load(folder: Path) -> tuple[list[str], Fault]:
    gc.disable()
    return (folder / "sessions").read_text().splitlines(), Fault(**json.loads((folder / "fault.json").read_text()))


def report(folder: Path) -> bool:
    return Verdict(*load(folder)).report()


def plant(folder: Path) -> bool:
    lines, fault = load(folder)
    clean = Verdict(lines, fault)
    assert not clean.broken and not fault.all_struck, "the record must be clean, and allow no gap"
    words = [line.split() for line in lines]
    one = max((each for each in clean.members.values() if each.end == "Left"), key=lambda each: len(each.said))

    def find(kind: str, number: int = one.id) -> list[int]:
        return [index for index, each in enumerate(words) if each[1:3] == [kind, str(number)]]

    def changed(news: dict[int, str]) -> list[str]:
        return [each for index, line in enumerate(lines) for each in news.get(index, line).splitlines()]

    def unheard(ticket: int) -> dict[int, str]:
        mine = [str(one.id), str(ticket)]
        return {index: "" for index, each in enumerate(words) if each[1] == "heard" and each[3:5] == mine}

    hears, fates, (ended,) = find("heard"), find("fate"), find("ended")
    heard, fate = hears[len(hears) // 2], fates[len(fates) // 2]
    first, second = next((a, b) for a, b in pairwise(hears[len(hears) // 2 :]) if words[a][3] != words[b][3])
    link = next(number for number, session in clean.sessions.items() if session is one.session)
    unknown = {fate: lines[fate].replace("Confirmed", "Unknown")}
    lies = {
        "a dropped message": {heard: ""},
        "a repeat": {heard: f"{lines[heard]}\n{lines[heard]}"},
        "two senders' messages swapped": {first: lines[second], second: lines[first]},
        "a late start": dict.fromkeys(hears[:20], ""),
        "a tail cut before the end": dict.fromkeys(hears[-9:], ""),
        "a confirmation of what nobody heard": unheard(int(words[fate][3])),
        "expired, but heard": {fate: lines[fate].replace("Confirmed", "Expired")},
        "an unknown fate, and a good close": unknown,
        "a missing fate": {fate: ""},
        "a second fate": {fate: f"{lines[fate]}\n{lines[fate]}"},
        "another's name": {heard: " ".join([*words[heard][:5], "nobody"])},
        "a needless gap": {heard: f"{words[heard][0]} gap {one.id} HistoryGone"},
        "a missed arrival": {find("came")[-1]: ""},
        "a room that never ends": {ended: ""},
        "an unasked end": {ended: lines[ended].replace("Left", "Replaced")},
        "a close that never ends": {find("closed", link)[0]: ""},
    }
    caught = 0
    for name, lie in lies.items():
        gc.collect()
        rules = list(Verdict(changed(lie), fault).broken)
        caught += bool(rules)
        print(f"{name}: {'; '.join(rules) or 'MISSED'}")
    print(f"caught {caught} of {len(lies)}")
    return caught < len(lies)


if __name__ == "__main__":
    sys.exit((plant if "--lies" in sys.argv else report)(Path(sys.argv[1])))
