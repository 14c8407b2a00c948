#!/usr/bin/env python3
"""check.py DIRECTORY [-v] [--lies] [--only RULE,...]: judges a record of play.py. Exits with 1 if a rule is broken, and 2 if it cannot judge."""

import bisect
import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

S, NEVER = 1_000_000, 1 << 62
COPIES = 3
RTT = [2500, 32000, 85000, 241000, 2500]


class Conn:
    def __init__(c, id, t, stack, path, flaw, direct):
        c.id, c.t, c.stack, c.path, c.flaw, c.direct = id, t, stack, int(path), flaw, int(direct)
        c.up = c.gone = c.leave = c.close = c.closed = NEVER
        c.end, c.how, c.delivered, c.acts, c.streams, c.own, c.via, c.sent, c.got = (
            "",
            "",
            False,
            [],
            [],
            [],
            [],
            set(),
            [],
        )

    def __str__(c):
        return f"conn {c.id} {c.stack} path {c.path}"


class Stream:
    def __init__(s, id, t, conn, quic, kind, *args):
        s.id, s.t, s.c, s.kind, s.args = id, t, conn, kind, [int(it) for it in args]
        s.hd = s.greet = s.fin = s.rst = s.stop = s.dlv = s.rend = s.late = NEVER
        s.outcome, s.ending, s.total, s.rest = "", "", 0, 0
        s.writes, s.reads, s.said, s.heard, s.times, s.ticks, s.naps = [], [], [], [], [], [], []

    def __str__(s):
        return f"stream {s.id} {s.kind}{s.args} of {s.c}"


class Message:
    __slots__ = "done", "heard", "id", "index", "len", "s", "t"


def judge(lines, net, events, logs):
    conns, streams, messages, lags, broken, judged, figures = {}, {}, {}, [], defaultdict(list), Counter(), Counter()
    begin, end = int(lines[0].split()[2]), NEVER
    at = lambda t: "never" if t >= NEVER else f"{(t - begin) / S:.3f}"

    def rule(name, holds, text=lambda: "", count=1):
        """A rule's name begins with the promises that it judges. A known bug's number follows in brackets."""
        judged[name] += count
        if not holds:
            broken[name].append(text())

    for line in lines:
        kind, id, t, *rest = line.split()
        id, t = int(id), int(t)
        s, c = streams.get(id), conns.get(id)
        if kind == "h":
            s.heard += map(int, rest)
            s.times += [t] * len(rest)
            s.reads.append((t, 0))
        elif kind == "r":
            s.reads.append((t, int(rest[0])))
        elif kind == "w":
            s.writes.append((t, int(rest[0])))
        elif kind == "k":
            s.ticks.append((t, int(rest[0]), int(rest[1])))
        elif kind == "m":
            m = messages[int(rest[0])] = Message()
            m.id, m.s, m.index, m.t, m.len, m.done, m.heard = (
                int(rest[0]),
                s,
                len(s.said),
                t,
                int(rest[1]),
                NEVER,
                NEVER,
            )
            s.said.append(m)
        elif kind == "md":
            messages[int(rest[0])].done = t
        elif kind == "open":
            streams[id] = Stream(id, t, conns[int(rest[0])], *rest[1:])
            streams[id].c.streams.append(streams[id])
        elif kind in ("hd", "greet", "fin", "rst", "stop", "late"):
            setattr(s, kind, t)
        elif kind in ("dlv", "werr"):
            s.dlv, s.outcome = t, " ".join(rest)
        elif kind == "rend":
            s.rend, s.total, s.rest, s.ending = t, int(rest[0]), int(rest[1]), " ".join(rest[2:])
        elif kind == "nap":
            s.naps.append([t, NEVER])
        elif kind == "woke":
            s.naps[-1][1] = t
        elif kind == "bad":
            rule("B1 B3 O2 K1 L6: bytes are the right ones", False, lambda: f"{s} at {at(t)}: {' '.join(rest)}")
        elif kind == "dial":
            conns[id] = Conn(id, t, *rest)
        elif kind in ("up", "close"):
            setattr(c, kind, t)
        elif kind in ("gone", "fail"):
            c.gone, c.end = t, " ".join(rest)
        elif kind == "leave":
            c.leave, c.how = t, rest[0]
        elif kind == "closed":
            c.closed, c.delivered = t, rest[0] == "true"
        elif kind == "act":
            c.acts.append((t, t + int(rest[1]) * 1000, rest[0]))
        elif kind == "ds":
            c.sent.add(int(rest[0]))
        elif kind == "dr":
            c.got.append(int(rest[0]))
        elif kind == "lag":
            lags.append((int(rest[0]), t))
        elif kind == "end":
            end = t
    judged["B1 B3 O2 K1 L6: bytes are the right ones"] = sum(s.total for s in streams.values())
    for kind, *rest in map(str.split, net):
        rest = list(map(int, rest))
        if kind == "lag":
            lags.append(tuple(rest))
        elif kind == "via":
            conns[rest[0]].via.append((rest[1], rest[2]))
        elif kind == "own":
            conns[rest[0]].own.append(tuple(rest[1:]))
    figures["longest lag of the harness, ms"] = max([b - a for a, b in lags] + [0]) // 1000
    mode, numbers, lossy_links = events[0]["mode"], events[0]["gws"], events[0]["links"][0] > 0
    # Waits are then the settings' own doing.
    is_throttled = (
        events[0].get("mbit") or events[0]["links"][0] > 0.02 or "--receive-rate" in events[0].get("flags", "")
    )
    of = lambda *kinds: [e for e in events if e["kind"] in kinds]
    polls, starts, terms, kills, faults = (
        of("poll"),
        of("start"),
        of("term"),
        of("kill"),
        of("kill", "pause", "cut", "term", "deploy"),
    )
    is_inner = lambda f: any(a and b for a, b in f["pairs"])
    # Only these may put a gateway out, or end a link.
    grave = [
        f
        for f in faults
        if f["kind"] == "kill"
        or f["t1"] - f["t0"] > 0.8 * S
        and (f["kind"] == "pause" or f["kind"] == "cut" and is_inner(f))
    ]
    during = lambda among, a, b, after=0: [f for f in among if f["t0"] <= b and f["t1"] + after >= a]

    def spans(log, a, b):
        return {it[1] for it, next in zip(log, log[1:] + [(NEVER,)], strict=False) if it[0] <= b and next[0] >= a}

    owners = lambda c, a, b: spans(c.own, a, b)
    gateways = lambda c, a, b: spans(c.own, a, b) | spans(c.via, a, b)

    def struck(a, b):
        return {n for f in during(grave + terms, a, b, 5 * S) for n in f["gws"]}

    def has_no_majority(a, b):
        return 2 * len(struck(a, b)) >= len(numbers)

    def hindrances(s, a, b):
        """The times at which a stream's path, gateway, room or reader did not work."""
        c, found = (
            s.c,
            [tuple(it) for it in s.naps]
            + [it[:2] for it in s.c.acts if it[2] != "keys"]
            + [it for it in lags if it[1] - it[0] > S // 5],
        )
        for f in during(faults, a, b, 45 * S):
            near = gateways(c, f["t0"] - S // 2, min(b, f["t1"]))
            if any(set(it["gws"]) & near for it in during(terms, f["t0"], f["t1"])):
                near = set(numbers)  # An evacuation may have sent it anywhere.
            is_near = near & set(f["gws"])
            if (
                f["kind"] == "kill"
                and is_near
                and not any(t > f["t1"] + S for it in c.streams if not it.naps for t, _ in it.reads[-1:])
            ):
                found.append((f["t0"], NEVER))
            elif f["kind"] != "term" and is_near:
                found.append((f["t0"], f["t1"] + (2 * S if f["kind"] == "kill" else 0)))
            if s.kind == "R" and mode == "cluster" and f["kind"] != "term":
                found.append(
                    (
                        f["t0"],
                        f["t0"] + 2 * S
                        if f["kind"] == "kill" and len(f["gws"]) < 3
                        else f["t1"] + 5 * S * (f in grave),
                    )
                )
        return sorted(it for it in found if it[0] < b and it[1] > a)

    def wait(s, a, b, what):
        if is_throttled:
            return
        bound = 2 * S + 4 * RTT[s.c.path]
        name = "T6 B6 B10: a stream moves within 2 s and three round trips"
        if b - a > bound:
            clear, since, hindered = 0, a, hindrances(s, a, b)
            for t0, t1 in hindered + [(b, b)]:
                clear, since = max(clear, t0 - since), max(since, t1)
            if s.c.stack == "Quinn" and any(
                t1 + t1 - t0 > a for t0, t1 in hindrances(s, a - 30 * S, b) if [t0, t1] not in s.naps
            ):
                name = "B6: a quinn phone's stream moves within 2 s of an outage's end [K54]"
            elif "--memory-budget" in events[0].get("flags", "") and s.kind == "R":
                name = "B5: a room moves under memory pressure [K66]"
            elif (
                s.c.end == "timeout"
                and mode == "cluster"
                and during(grave, a, b, 30 * S)
                and len(owners(s.c, a - 30 * S, b)) > 1
            ):
                name = "N10: a connection that a move has lost is reset [K21]"
            elif s.c.path in (1, 2):
                name, bound = "B6: a stream on a lossy path moves within 5 s", 5 * S
            return rule(
                name,
                clear <= bound,
                lambda: (
                    f"{s}: {what} from {at(a)} to {at(b)}, {clear / S:.1f} s of it unhindered; {s.ending}; {s.c.end}"
                ),
            )
        judged[name] += 1

    for c in conns.values():
        if c.flaw != "good":
            rule("S1 B4: a bad handshake fails", c.up == NEVER, lambda: str(c))
            continue
        if c.up == NEVER and c.gone < NEVER:
            cause = [
                f
                for f in during(faults, c.t, c.gone, S)
                if f["kind"] != "deploy" and (not c.via or set(f["gws"]) & gateways(c, c.t, c.gone))
            ]
            cause = [f for f in cause if f["kind"] in ("kill", "term") or f["t1"] - f["t0"] > 2.5 * S]
            cause = (
                cause
                or "overloaded" in c.end
                and any(
                    p["metrics"] and p["t0"] > c.t and any("refusals_total" in it for it in p["metrics"]) for p in polls
                )
            )
            figures["failed dials: " + ("refused as overloaded" if "overloaded" in c.end else "other")] += 1
        rule(
            "B4 T5: a good handshake succeeds"
            + " across a rehash [history-1]" * (len(spans(c.via, c.t, min(c.up, c.gone))) > 1),
            c.up < NEVER or (cause if c.gone < NEVER else end - c.t < 11 * S),
            lambda: f"{c} dialled at {at(c.t)}: {c.end} at {at(c.gone)}",
        )
        if c.up == NEVER:
            continue
        rule(
            "D1 O2: a datagram comes back unchanged, once at most",
            len(set(c.got)) == len(c.got) and set(c.got) <= c.sent,
            lambda: f"{c}: {[k for k, v in Counter(c.got).items() if v > 1 or k not in c.sent]}",
            len(c.got),
        )
        last = max([c.up] + [it[0] for s in c.streams if not s.naps for it in s.reads[-1:] + s.ticks[-1:]])
        over = min(c.gone, end)
        # A phone is a dead gateway's if that one was the last to answer it.
        killed = [
            f
            for f in kills
            if last - 5 * S <= f["t0"] <= over and set(f["gws"]) & owners(c, f["t0"] - 20000, f["t0"] + 100000)
        ]
        drained = [f for f in during(terms, last - S, over) if set(f["gws"]) & owners(c, f["t0"], f["t1"])]
        moving = [
            f
            for f in during(grave, last - 5 * S, over, S)
            if mode == "cluster"
            and (
                set(f["gws"]) & gateways(c, f["t0"] - 5 * S, f["t1"] + 2 * S)
                or during(drained, f["t0"], f["t1"])
                or has_no_majority(f["t0"], f["t1"])
            )
        ]
        silenced = c.how == "vanish" or any(
            f["t1"] - f["t0"] > 15 * S and set(f["gws"]) & gateways(c, f["t0"], f["t1"])
            for f in during(of("pause", "cut"), last, over)
        )
        text = lambda: (
            f"{c}: {c.end!r} at {at(c.gone)}, last read at {at(last)}, {c.how} at {at(c.leave)}, owners {[(at(t), n) for t, n, *_ in c.own[-4:-1]]}, via {[(at(t), n) for t, n in c.via[-3:]]}"
        )
        word = c.end.split(" ")[0]
        figures[f"ends: {word or 'none'}"] += 1
        if word == "local":
            rule("T10: only its own close ends a connection locally", c.leave <= c.gone, text)
        elif "a packet never sent" in c.end and len(owners(c, c.t, c.up)) > 1:
            rule("B4 T5: a good handshake succeeds across a rehash [history-1]", False, text, 0)
        elif word and not killed and not silenced:
            is_stranded = (
                any(f["t1"] - f["t0"] > 2 * S for it in drained for f in during(grave, it["t0"], it["t1"], 2 * S))
                and word == "peer"
            )
            if drained and (mode != "cluster" or c.direct or is_stranded):
                rule(
                    "E10 O8: a drain ends a connection with code 0"
                    + (
                        " [K13]"
                        if word != "peer" and (c.path in (1, 2) or any(it[1] > last - S for it in c.acts))
                        else ""
                    ),
                    c.end.startswith("peer 0"),
                    text,
                )
            elif moving:
                rule("N10: a live gateway's connection survives a fault in its move [K20]", False, text)
            elif drained:
                rule("N18 N20: an evacuation disconnects no movable phone", False, text)
            else:
                rule("B2 B11 T2 T4 T9 N21 K1 O6 O9: no connection ends without a listed cause", False, text)
        judged["B2 B11 T2 T4 T9 N21 K1 O6 O9: no connection ends without a listed cause"] += 1
        judged["N18 N20: an evacuation disconnects no movable phone"] += mode == "cluster" and any(
            f["gws"][0] in owners(c, f["t0"], f["t0"]) for f in during(terms, c.up, over)
        )
        if killed or c.how == "vanish":
            since = min([max(f["t0"], last) for f in killed[-1:]] + [c.leave] * (c.how == "vanish"))
            rule("B2 T3: a lost connection ends within 40 s", over - since < 40.5 * S, text)
        if word == "peer" and drained and "--drain-timeout" not in events[0].get("flags", ""):
            is_cut = any(
                s.kind in "ED" and s.ending == "conn" and s.reads and min(s.rst, s.stop) == NEVER for s in c.streams
            )
            rule(
                "E11: a drain cuts no ordinary stream before half time",
                not is_cut or c.gone > drained[-1]["t0"] + 12.5 * S,
                text,
            )
        if word == "timeout":
            rule("T3: no timeout comes before 30 s", c.gone - last > 29.5 * S, text)
        for f in (
            killed[-1:]
            if killed and c.how != "vanish" and not killed[-1].get("maybe") and last < killed[-1]["t0"] + S
            else []
        ):
            calm = max(
                it["t1"] for it in during(faults, f["t0"], max(f["t1"], over - 12.5 * S)) if it is f or it in grave
            )
            rule(
                "T3 O10 N21: a restarted gateway resets its phones within 10 s and 2"
                + (
                    " [K21]" if len(owners(c, f["t0"] - 5 * S, f["t0"])) > 1 else " (lossy)" if c.path in (1, 2) else ""
                ),
                over < calm + 12.5 * S,
                text,
            )
        if c.close < NEVER and c.stack != "Quinn":
            rule("E7: a close returns within 10 s", min(c.closed, end) - c.close < 10.5 * S, text)
            has_cause = (
                killed
                or drained
                or word != "local"
                or any(
                    s.ending.startswith("reset")
                    and s.rend > c.leave - 3 * S
                    or s.outcome.startswith("stopped")
                    and s.dlv > c.leave - 3 * S
                    or (s.kind == "B" or s.stop < NEVER or s.naps)
                    and s.dlv > c.leave
                    for s in c.streams
                )
                or during([f for f in faults if f["kind"] != "deploy"], c.close, c.closed, 7 * S)
            )
            figures[
                "closes: "
                + (
                    "delivered"
                    if c.delivered
                    else "undelivered, with a cause"
                    if has_cause or any(s.outcome.startswith("stopped") for s in c.streams)
                    else "undelivered, for no cause in the record"
                )
            ] += 1

    rooms = defaultdict(list)
    for s in streams.values():
        c, text = (
            s.c,
            lambda: (
                f"{s}: {s.ending!r} at {at(s.rend)} after {s.total} bytes; opened {at(s.t)}, greeted {at(s.greet)}, finished {at(s.fin)}, {s.outcome!r} at {at(s.dlv)}; on {owners(c, s.t, s.rend)}"
            ),
        )
        over = s.over = min(s.rend, s.stop, c.gone, c.close, c.leave if c.how in ("abort", "vanish") else NEVER, end)
        written = s.writes[-1][1] if s.writes else 0
        if s.ending == "fin":
            is_whole = {"E": s.fin <= s.rend and s.total == written, "D": [s.total] == s.args, "B": False}.get(
                s.kind, s.fin <= s.rend and s.rest == 0
            )
            rule(
                "E1 O2: a stream reads as finished only when it is whole",
                is_whole and (s.kind != "R" or s.greet < NEVER),
                text,
            )
        elif s.ending.startswith("reset"):
            code = int(s.ending[6:])
            fits = {
                0: min(s.rst, s.stop) <= s.rend,
                1: s.kind in "RT",
                2: s.kind == "B",
                3: s.kind == "R" and mode == "cluster",
            }.get(code, False)
            rule("O3 E4: a reset's code names its cause", fits, text)
            figures[f"resets with code {code}"] += 1
            if code == 1 and s.kind == "T":
                rule(
                    "G3 L5: code 1 needs 256 KiB",
                    (s.rend - s.t) / 1000 / s.args[0] * s.args[1] - s.total > 250000,
                    text,
                )
        elif s.ending:
            rule(
                "T10 E2: a stream fails only with its connection",
                s.ending == "conn" and min(c.gone, c.leave) < s.rend + S,
                text,
            )
        if c.gone < end - 8 * S:
            rule(
                "B1 T10: a connection's end reaches each stream",
                min(s.rend, s.stop) < NEVER and (s.fin == NEVER or s.dlv < NEVER),
                text,
            )
        if s.outcome.startswith("stopped"):
            rule(
                "O3 E4: a stop's code names its cause",
                {
                    0: s.stop < NEVER or c.close < s.dlv or bool(during(terms, s.dlv, s.dlv, S)),
                    1: s.kind in "RT",
                    2: s.kind == "B",
                    3: s.kind == "R",
                }.get(int(s.outcome[8:]), False),
                text,
            )
        if (
            s.late < NEVER
            and (
                s.late > s.rend
                or c.path in (0, 3)
                and not (lossy_links or is_throttled)
                and not hindrances(s, s.t - S, s.late)
                and not any(it.total > 9000 and it.t < s.late and it.rend > s.t for it in c.streams if it.kind == "E")
            )
            or s.ending.startswith("reset")
            and s.said
            and s.said[-1].t > s.rend
        ):
            s.is_late = True
        if s.kind == "E":
            rule("B1: no more comes back than was sent", not s.reads or s.reads[-1][1] <= written, text)
            got, since, index = 0, 0, 0
            for t, total in s.reads + [(over, NEVER)]:
                while index < len(s.writes) and s.writes[index][1] <= got:
                    index += 1
                owed = s.writes[index][0] if index < len(s.writes) else min(s.fin, s.rst)
                wait(s, max(since, owed), min(t, over), "no echo")
                got, since = total, t
        elif s.kind in "DB":
            times = [max(s.hd, s.fin if s.args == [1] else 0)] + [t for t, _ in s.reads] + [over]
            for a, b in itertools.pairwise(times):
                wait(s, a, min(b, over), "no answer")
        elif s.kind == "T":
            rule(
                "O2 K3 N7 L10: ticks are numbered without a gap or a repeat",
                [it[1] for it in s.ticks] == list(range(len(s.ticks))),
                text,
                len(s.ticks),
            )
            rule(
                "O2: no tick comes early",
                all(stamp > s.t + number * s.args[0] * 1000 - 20000 for _, number, stamp in s.ticks),
                text,
                len(s.ticks),
            )
            times = [s.hd] + [it[0] for it in s.ticks] + [over]
            for a, b in itertools.pairwise(times):
                wait(s, a + s.args[0] * 1000, min(b, over), "no tick")
            bulk = [
                (it.t, it.rend)
                for it in c.streams
                if it.total > 30000 and (it.kind != "R" or it.args[0] > 0) or it.stop < NEVER and it.kind == "D"
            ]
            for t, _, stamp in s.ticks if c.path == 0 and not s.naps and not is_throttled else []:
                is_late = t - stamp > 55000
                if not is_late or not (
                    during(faults + of("balance"), stamp, t, 2 * S)
                    or any(a < t and b + 2 * S > stamp for a, b, *_ in c.acts + lags)
                    or any(a < t and b > stamp for a, b in bulk)
                    or len(gateways(c, stamp - S, t)) > 1
                ):
                    rule(
                        "B1 T1: a tick leaves within a round trip and 50 ms (needs spare CPU)",
                        not is_late,
                        lambda: f"{s}: {(t - stamp) // 1000} ms at {at(t)}",
                    )
        if s.kind == "R":
            rooms[s.args[0], min(owners(c, c.t, c.up)) if mode == "fleet" else 0].append(s)
            wait(s, s.hd, min(s.greet, over), "no greeting")
            wait(s, max([s.fin] + [t for t, _ in s.reads[-1:]]), over, "no FIN")
            strays = [
                id for id in s.heard if id not in messages or messages[id].s is s or messages[id].s.args != s.args
            ]
            rule(
                "G1: a member hears only its room's other members",
                not strays,
                lambda: f"{s}: {strays[:5]}",
                len(s.heard),
            )
            rule(
                "G1 N9 K1: no message is heard twice",
                len(set(s.heard)) == len(s.heard),
                lambda: f"{s}: {[k for k, v in Counter(s.heard).items() if v > 1][:5]}",
                len(s.heard),
            )
            s.heard = [messages[id] for id in s.heard if id in messages]
            for m, t in zip(s.heard, s.times, strict=False):
                m.heard = min(m.heard, t)

    for s in streams.values():
        if hasattr(s, "is_late") and s.dlv < NEVER:
            is_dropped = s.late < NEVER or s.said[-1].heard == NEVER and s.args[0] < 1000 and s.ending != "reset 3"
            rule(
                "E3: bytes that follow a stop are not confirmed" + " [K8]" * (s.c.stack == "Quinn"),
                not (s.outcome == "ok" and is_dropped),
                lambda: f"{s}: {s.ending} at {at(s.rend)}, ok at {at(s.dlv)}",
            )

    for (room, _), members in rooms.items():
        said = sorted((m for s in members for m in s.said), key=lambda m: m.t)
        times, follows = [m.t for m in said], defaultdict(dict)
        # The time by which the room surely had a message.
        known = {m: min(m.heard, m.s.rend if m.s.ending == "fin" else NEVER) for m in said}
        for s in members:
            latest, gap = {}, None
            for index, m in enumerate(s.heard):
                before = latest.get(m.s)
                if m.index != before + 1 if before is not None else m.index and m.s.said[m.index - 1].t > s.greet:
                    gap = gap or m
                latest[m.s] = m.index
                if index:
                    follows[s.heard[index - 1]].setdefault(m, (s, index))
            rule(
                "G1 N12 K9: each sender's messages come in order, with no gap",
                not gap,
                lambda: f"{s}: before message {gap.id} of {gap.s}, sent at {at(gap.t)}",
                len(s.heard),
            )
            heard, newest = set(s.heard), max([m.t for m in s.heard] + [0])
            owed = said[bisect.bisect(times, s.greet) : bisect.bisect(times, s.over)]
            missed = [m for m in owed if m not in heard and m.s is not s and known[m] < NEVER]
            first = min(missed, key=known.get, default=None)
            since, text = (
                known.get(first, NEVER),
                lambda: (
                    f"{s}, greeted at {at(s.greet)}, finished at {at(s.fin)}, {s.ending!r} at {at(s.over)}, on {owners(s.c, since, s.over)}, lacks {len(missed)}, first {first.id} of {first.s}, sent {at(first.t)}, in the room by {at(since)}"
                ),
            )
            rule(
                "G2 N12 N13 N2: a member misses nothing between its greeting and a later message",
                since > newest,
                text,
                len(owed),
            )
            if s.ending == "fin":
                rule("G2 N14: a FIN follows all that the room had", since > s.fin, text)
            wait(s, max([since] + [t for t, _ in s.reads[-1:]]), s.over, "neither a message nor an error")
            arrivals = [t for t, _ in s.reads]
            for m, t in zip(s.heard, s.times, strict=False):
                if t - m.heard > 2 * S:
                    wait(s, max(m.heard, arrivals[max(0, bisect.bisect_left(arrivals, t) - 1)]), t, "no message")
            if s.ending == "reset 1":
                start = min([m.t for m in s.heard[-1:]] + [s.rend]) - 10 * S
                behind = sum(
                    m.len + 2
                    for m in said[
                        bisect.bisect(times, start if s.heard else s.t - 10 * S) : bisect.bisect(times, s.rend)
                    ]
                    if m not in heard and m.s is not s and m.heard > s.t
                )
                is_slow = s.c.path or any(b > s.rend - 4 * S for _, b, *_ in s.naps + s.c.acts)
                rule(
                    "G3 G4: code 1 needs a slow reader or path"
                    + " [K12]" * bool(during(of("pause", "cut"), s.rend, s.rend, 5 * S)),
                    is_slow,
                    lambda: f"{s}: reset at {at(s.rend)}, {behind} bytes behind",
                )
                rule(
                    "G3 G4: code 1 needs 256 KiB",
                    behind > 256 << 10,
                    lambda: f"{s}: at most {behind} bytes behind at {at(s.rend)}",
                )
            if s.ending == "reset 3":
                a = max([s.t] + [t for t, _ in s.reads[-1:]]) - 8 * S

                def explains(f):
                    healed = f["t0"] + 2 * S if f["kind"] == "kill" else f["t1"] + 5 * S
                    is_near = s.t < healed and set(f["gws"]) & gateways(s.c, f["t0"] - S, s.rend)
                    return is_near or has_no_majority(f["t0"], f["t1"]) or len(struck(f["t0"], f["t1"])) >= COPIES

                rule(
                    "N15 N17 N3 N5: code 3 needs a fault of its gateway, of most gateways or of all copies",
                    any(map(explains, during(grave, a, s.rend, 5 * S))),
                    lambda: (
                        f"{s} opened {at(s.t)}, greeted {at(s.greet)}, reset {at(s.rend)}, on {owners(s.c, s.t, s.rend)}"
                    ),
                )
            for f in grave if mode == "cluster" and s.c.path == 0 and not s.naps else []:
                if (
                    s.greet < f["t0"] < s.over
                    and len(during(faults + starts, f["t0"] - 4 * S, f["t0"] + 2 * S))
                    <= 1 + (f["t1"] < f["t0"] + 2 * S)
                    and not any(b > f["t0"] - S and a < f["t0"] + 7 * S for a, b, _ in s.c.acts)
                ):
                    text = lambda: (
                        f"{s}: {s.ending!r} {(s.over - f['t0']) / S:.2f} s after the {f['kind']} of {f['gws']} at {at(f['t0'])}"
                    )
                    is_out = (
                        f["kind"] == "kill"
                        or f["t1"] - f["t0"] > 2.2 * S
                        and (f["kind"] == "pause" or len(f["pairs"]) > 3)
                    )
                    if (
                        is_out
                        and len(f["gws"]) < COPIES
                        and not has_no_majority(f["t0"], f["t1"])
                        and not gateways(s.c, f["t0"] - S, f["t0"] + 2 * S) & set(f["gws"])
                    ):
                        is_reset = s.ending == "reset 3" and s.over < f["t0"] + 2.1 * S
                        rule("N15: a lost gateway resets no member elsewhere", not is_reset, text)
                    if (
                        is_out
                        and f["kind"] == "cut"
                        and f["t1"] - f["t0"] > 7 * S
                        and all(a and b for a, b in f["pairs"])
                        and gateways(s.c, f["t0"] - S, f["t0"] + 7 * S) <= set(f["gws"])
                    ):
                        rule("N17: a gateway that is cut off gives code 3 within 7 s", s.over < f["t0"] + 7.1 * S, text)
        # One order: no cycle, and two members that heard one message hear the same next one, but for their own.
        waiting = Counter(b for nexts in follows.values() for b in nexts)
        free = [a for a in follows if not waiting[a]]
        while free:
            for b in follows.get(free.pop(), ()):
                waiting[b] -= 1
                if not waiting[b]:
                    free.append(b)
        rule(
            "G1 N12 N2: all members hear one order",
            not +waiting,
            lambda: f"room {room}: a cycle from {at(min(m.t for m in +waiting))}",
            len(follows),
        )
        for a, nexts in follows.items():
            (x, i), *rivals = nexts.values()
            for y, j in rivals:
                one, other = (
                    next((p.heard[n] for n in range(k, len(p.heard)) if p.heard[n].s is not q), None)
                    for p, k, q in [(x, i, y), (y, j, x)]
                )
                rule(
                    "G1 N12 N2: all members hear one order",
                    one is other or not one or not other,
                    lambda: f"after {a.id} at {at(a.heard)}, {x} heard {one.id} and {y} heard {other.id}",
                )
        for s in members:
            c = s.c
            sure = min(
                s.dlv if s.outcome == "ok" else NEVER,
                c.closed if c.delivered and s.rst == NEVER else NEVER,
                s.rend if s.ending == "fin" else NEVER,
            )
            confirmed = [m for m in s.said if m.done < NEVER] if sure < NEVER else []
            name = "O3 B1 E7 N14 N16 N19 K4: a confirmed message is relayed"
            judged[name] += len(confirmed)
            for m in confirmed:
                if (
                    m.heard - sure > 2 * S
                    and m.heard < NEVER
                    and room < 1000
                    and m is confirmed[-1]
                    and not during(grave, sure, m.heard, 5 * S)
                ):
                    wait(s, sure, m.heard, "an acknowledged message not relayed")
            lost = [m for m in confirmed if m.heard == NEVER]
            listeners = (
                [it for it in members if it is not s and it.greet < lost[-1].t and it.over > sure and not it.naps]
                if lost
                else []
            )
            # Those that went on hearing, with no error, long after any wait for a fault.
            calm = (
                max(
                    [sure]
                    + [f["t1"] + 5 * S for f in during(grave, lost[0].t, sure + 2 * S, 5 * S) if f["kind"] != "kill"]
                )
                + (20 if is_throttled and room >= 1000 else 2) * S
                if lost
                else 0
            )
            unwarned = [
                it
                for it in listeners
                if any(m.t > calm for m in it.heard[-20:]) or it.ending == "fin" and it.fin > calm
            ]
            warned = [it for it in listeners if it.ending == "reset 3"]
            text = lambda: (
                f"{s}: {len(lost)} of {len(confirmed)} messages, sent from {at(lost[0].t)}, confirmed at {at(sure)} (finish: {s.outcome!r}, close: {c.delivered}, read: {s.ending!r}), on {owners(c, lost[0].t, sure)}; {len(unwarned)} members went on without them or an error, {len(warned)} got code 3"
            )
            if unwarned or warned:
                near = lambda among, after: [
                    f for f in during(among, lost[0].t, sure + after) if set(f["gws"]) & owners(c, lost[0].t, sure)
                ]
                is_told = s.ending.startswith("reset") or s.outcome.startswith("stopped")
                if s.ending == "fin":
                    rule(name, not unwarned, text, 0)
                elif c.stack == "Quinn" and s.ending == "reset 1":
                    rule("E3: bytes that follow a stop are not confirmed [K8]", False, text)
                elif near(kills, calm - sure):
                    rule("B1: confirmed messages outlive their gateway's kill [K3]", False, text)
                elif any(
                    during(near(terms, 30 * S), f["t0"], f["t1"]) and f["t1"] - f["t0"] > 20 * S
                    for f in near(of("cut"), S)
                ) or any(f["t1"] - f["t0"] > 55 * S for f in near(of("cut"), S)):
                    rule("B1: confirmed messages outlive a long cut, or an exit in a cut [K2]", is_told, text)
                elif unwarned:
                    rule(name + " (its sender had code 3)" * is_told, False, text, 0)
                else:
                    rule("B1: a confirmed message is heard, or its sender is told of the lost log [K1]", is_told, text)

    for f in terms:
        text = lambda: (
            f"gateway {f['gws']} at {at(f['t0'])}: status {f['status']} after {(f['t1'] - f['t0']) / S:.1f} s"
        )
        rule(
            "O8 N19: SIGTERM ends with 0 in time",
            f["status"] == 0 and f["t1"] - f["t0"] < (26 + 60 * bool(during(of("pause", "cut"), f["t0"], f["t1"]))) * S,
            text,
        )
        rule(
            "O11 N18: /readyz fails from the stop on",
            not any(
                p["ready"] == 200 and p["pid"] == f["pid"] and f["t0"] + S // 5 < p["t0"] and p["t1"] < f["t1"]
                for p in polls
            ),
            text,
        )
        figures["longest stop, ms"] = max(figures["longest stop, ms"], (f["t1"] - f["t0"]) // 1000)
    for f in of("deploy"):
        rule(
            "K1 K2 K11 U2: a take-over leaves one process",
            (f["old"], f["new"]) == (0, None) or f["harm"] and (f["old"], f["new"]) != (None, None),
            lambda: str(f),
        )
    for e in of("died", "phones"):
        rule("B6: no process dies", e["status"] == 0 and e["kind"] == "phones", lambda: str(e))
    changes, latest = faults + starts, {}
    for p in polls:
        text = lambda: f"gateway {p['gw']} at {at(p['t0'])}: ready {p['ready']}, {p['members']} members"
        if p["metrics"]:
            latest[p["pid"]] = p["metrics"]
        if (
            p["answered"]
            and mode == "cluster"
            and not during([f for f in changes if f in grave or f["kind"] not in ("pause",)], p["t0"], p["t1"], 5 * S)
        ):
            rule("N1 N3 N4 N5: all are in, but for 5 s after a fault", p["members"] == len(numbers), text)
        if (
            p["answered"]
            and mode == "cluster"
            and p["t0"] > begin
            and not has_no_majority(p["t0"], p["t1"])
            and not any(p["gw"] in f["gws"] for f in during(changes, p["t0"], p["t1"], 5 * S))
        ):
            rule("N1: a gateway stays in while most others work", p["members"] > 0, text)
        if p["ready"] and not any(p["gw"] in f["gws"] for f in during(changes, p["t0"], p["t1"], S)):
            rule("O11 N1: a serving gateway is ready", p["ready"] == 200, text)
    totals = sum(map(Counter, latest.values()), Counter())
    rule(
        "B10 O13: no audit repair and no panic",
        not (totals["audit_repairs_total"] or totals["panics_total"]),
        lambda: f"{totals['audit_repairs_total']} repairs, {totals['panics_total']} panics",
        totals["audits_total"],
    )
    for line in logs:
        rule(
            "O13: no error is logged",
            not re.search("ERROR|panicked", line) or "reload refused, since" in line,
            lambda: line[:250],
        )
    for key in (
        "key_updates",
        "reset_key_rotations",
        "partition_moves",
        "path_changes",
        "cluster_moves_adopted",
        "cluster_moves_refused",
        "cluster_moves_lost",
        "cluster_moves_unsettled",
        "cluster_messages_lost",
    ):
        figures[key] = totals[key + "_total"]
    figures.update(
        {f"faults: {k}": v for k, v in Counter(f["kind"] for f in faults + of("roll")).items()},
        connections=len(conns),
        streams=len(streams),
        messages=len(messages),
    )
    story = [
        f"{at(f['t0'])}..{at(f['t1'])} "
        + " ".join(f"{v}" for k, v in f.items() if k not in ("t0", "t1", "pid", "pairs"))
        + (f" {len(f['pairs'])} ways" if "pairs" in f else "")
        for f in sorted(events, key=lambda f: f["t0"])
        if f["kind"] != "poll" and f["t0"] > begin
    ]
    return broken, judged, figures, story


def load(directory):
    read = lambda name: Path(directory, name).read_text(errors="replace").splitlines()
    logs = [line for path in Path(directory).glob("*.log") for line in read(path.name)]
    return read("record"), read("net"), [json.loads(it) for it in read("events")], logs


if __name__ == "__main__":
    record = load(sys.argv[1])
    if not record[0] or not record[0][-1].startswith("end"):
        print("the record is cut short"), sys.exit(2)
    broken, judged, figures, story = judge(*record)
    Path(sys.argv[1], "verdict.json").write_text(
        json.dumps({"broken": broken, "judged": judged, "figures": figures, "story": story}, indent=0)
    )
    is_verbose = "-v" in sys.argv
    for name in sorted(judged):
        if is_verbose or name in broken:
            print(f"{'BROKEN' if name in broken else 'held  '} {len(broken.get(name, []))} of {judged[name]}: {name}")
        for text in broken.get(name, [])[: 12 if is_verbose else 1 if "[K" in name or "CPU" in name else 4]:
            print("      ", text)
    print("\n".join(story) + "\n" if is_verbose else "", dict(+figures), sep="")
    if "--only" in sys.argv:
        wanted = sys.argv[sys.argv.index("--only") + 1].split(",")
        broken = {name: texts for name, texts in broken.items() if any(it in name for it in wanted)}
        print(
            f"{sum(map(len, broken.values()))} breaches of {wanted}, in {figures['connections']} connections and {figures['messages']} room messages"
        )
    sys.exit(1 if broken else 0 if figures["messages"] > 100 else 2)
