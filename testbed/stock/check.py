"""Judges a scene's record against the promises of raw groups, and then plants lies in it."""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from pathlib import Path
from typing import Any

from phones import message

Line = list[Any]
Message = tuple[str, int]
NEVER = float("inf")
# Longer than a phone sleeps. Once the faults are over, what is that old has reached its room.
SETTLED_S = 14
CAUSES = {"closed 1 Stateless reset": "lost", "closed 1 Idle timeout": "lost"}


@dataclass
class Member:
    room: int
    kind: str
    greeted: float = NEVER
    finished: float = NEVER
    ended: float = NEVER
    how: str = "hang"
    said: list[float] = field(default_factory=list)
    heard: list[Message] = field(default_factory=list)


def judge(lines: list[Line]) -> Iterator[tuple[str, object]]:
    members, confirmed = dict[str, Member](), defaultdict[Message, float](lambda: NEVER)
    excuses, calm = [it for it in lines if it[1] == "excuse"], next(it[0] for it in lines if it[1] == "calm")
    kills = [it[0] for it in lines if it[1] == "SIGKILL"]

    def is_excused(what: str, server: int, since: float, until: float) -> bool:
        """Whether a fault that may cost this touched that machine meanwhile."""
        return any(
            what in kinds and server in on and began <= until and since <= ended
            for ended, _, kinds, on, began in excuses
        )

    for at, verb, name, *rest in lines:
        if verb == "join":
            members[name] = Member(*rest)
        elif verb == "say":
            members[name].said.append(at)
            members[name].finished = at if rest[1] else NEVER
        elif verb == "hear" and not rest[0]:
            members[name].greeted = at
        elif verb == "hear":
            members[name].heard.append(heard := (rest[0], rest[1]))
            confirmed[heard] = min(confirmed[heard], at)
            sender = members[rest[0]]
            if not rest[2] or name == rest[0] or sender.room != members[name].room or rest[1] >= len(sender.said):
                yield "wrong message", (name, heard)
        elif verb == "end":
            member, (how, server, heard_at, acknowledged) = members[name], rest
            member.how, member.ended, offset = how, at, 9
            cost = CAUSES.get(how, f"{member.kind} drained" if how.startswith("closed 0") else how)
            # One that fell silent at another gateway's kill may have been moving there.
            was_moving = (
                cost == "lost"
                and member.kind != "direct"
                and any(-0.1 < it - heard_at < 0.6 and it + 1 < at for it in kills)
            )
            if (how != "fin" or member.finished > at) and not (
                was_moving or is_excused(cost, server, heard_at - 1, at)
            ):
                yield "end without cause", (name, member.kind, how, server, at, heard_at)
            for count, said in enumerate(member.said):
                offset += len(message(name, count))
                if how == "fin" or offset <= acknowledged and not is_excused("unconfirmed", server, said, calm):
                    receipt, settled = at if how == "fin" else max(at, calm), max(calm, said + SETTLED_S)
                    confirmed[name, count] = min(confirmed[name, count], receipt, settled)
        elif verb == "claim" and not rest[0]:
            yield "operator", (name, rest[1])
    earlier, by_room = defaultdict[Message, set[Message]](set), defaultdict[int, list[tuple[Message, float]]](list)
    for name, member in members.items():
        by_room[member.room] += (((name, count), at) for count, at in enumerate(member.said))
        for one, other in [*pairwise(member.heard), *pairwise((name, count) for count in range(len(member.said)))]:
            earlier[other].add(one)
    try:
        place = {it: index for index, it in enumerate(TopologicalSorter(earlier).static_order())}
    except CycleError as error:
        yield "two orders", error.args[1][:6]
        return
    for name, member in members.items():
        if member.how == "hang":
            yield "hang", (name, member.kind)
        for one, other in pairwise(member.heard):
            # Whatever lies on a path from one to the other was skipped.
            paths, seen = [(it, it) for it in earlier[other] - {one}], set[tuple[Message, bool]]()
            while paths:
                node, skipped = paths.pop()
                if node == one and skipped[0] != name:
                    yield "gap", (name, skipped)
                elif place[node] > place[one] and (node, skipped[0] == name) not in seen:
                    seen.add((node, skipped[0] == name))
                    paths += ((it, it if skipped[0] == name and it != one else skipped) for it in earlier[node])
        last_said = max((members[sender].said[count] for sender, count in member.heard), default=0)
        horizon, has = member.finished if member.how == "fin" else last_said, set(member.heard)
        for it, said in by_room[member.room]:
            if it[0] != name and said > member.greeted and confirmed[it] < horizon and it not in has:
                yield "loss", (name, member.how, it, members[it[0]].how, said)


def lies(lines: list[Line]) -> Iterator[tuple[str, list[Line]]]:
    """Each is told of the member that heard most before its FIN."""
    counts = Counter(it[2] for it in lines if it[1] == "hear")
    end = max((it for it in lines if it[1] == "end" and it[3] == "fin"), key=lambda it: counts[it[2]])
    heard = [it for it in lines if it[1:3] == ["hear", end[2]]]
    # Only a witness to a message's place makes its absence a gap.
    others = sorted((it for it in lines if it[1] == "hear" and it[2] != end[2]), key=lambda it: it[2])
    witnessed = {(*one[3:5], *other[3:5]) for one, other in pairwise(others) if one[2] == other[2]}
    steps = [(*one[3:5], *other[3:5]) in witnessed for one, other in pairwise(heard)]
    mid = next(heard[at] for at in range(len(heard) // 2, len(steps)) if steps[at - 1] and steps[at])
    last_said = max(it[0] for it in lines if it[1:3] == ["say", end[2]])
    receipts = {it[2] for it in lines if it[1] == "end" and it[3] == "fin" and it[0] < last_said}
    unheard = next(it[3] for it in reversed(heard) if it[3] in receipts)
    for rule, old, new in [
        ("gap", [mid], []),
        ("two orders", [mid], [mid, mid]),
        ("two orders", [mid], [mid, [mid[0], *next(it for it in heard if it[3] == mid[3])[1:]]]),
        ("wrong message", [mid], [[*mid[:5], False]]),
        ("loss", heard[1 : len(heard) // 2], []),
        ("loss", heard[len(heard) // 2 :], []),
        ("loss", [it for it in lines if it[1] == "hear" and it[3] == unheard], []),
        ("hang", [end], []),
        ("end without cause", [end], [[*end[:3], "code 3", *end[4:]]]),
        ("end without cause", [end], [[*end[:3], "closed 1 Stateless reset", *end[4:]]]),
    ]:
        gone = set(map(id, old))
        yield rule, sorted([it for it in lines if id(it) not in gone] + new, key=lambda it: it[0])


def check(directory: Path) -> bool:
    lines = sorted((json.loads(it) for path in directory.glob("*.record") for it in path.open()), key=lambda it: it[0])
    breaches, counts = list(judge(lines)), Counter(it[3] if it[1] == "end" else it[1] for it in lines)
    missed = [] if breaches else [rule for rule, lie in lies(lines) if all(it != rule for it, _ in judge(lie))]
    print(directory.name, dict(counts), f"{len(breaches)} breaches", *breaches[:8], *(f"missed {it}" for it in missed))
    return not breaches and not missed


if __name__ == "__main__":
    sys.exit(not check(Path(sys.argv[1])))
