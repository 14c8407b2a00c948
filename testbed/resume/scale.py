"""Plays scenes in turn on a large cluster under load, judges the record, and times each scene. Needs root.

    python3 scale.py MOORLINE RESUME_PHONES FOLDER SCENE... [--gateways 100] [-- GATEWAY FLAGS]

The recorder's phones dial only the shared address. `--load` adds those of `moorline phones`, which judges its own run.
"""

import argparse
import contextlib
import json
import re
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path

import check
from faults import CALM_S, Play
from lab import Gateway, Lab, numbers
from rig import network
from rig.network import FLEET_IP, PORT, own_ip
from rig.processes import Process, holds_within, metrics, page, wait_until

LOAD_RANGE = "10.4.0.0/15"
COST_S, DOWN_S, REST_S = 5, 4, 3


@dataclass
class Scene:
    name: str
    began: float
    ended: float
    struck: list[int]


class LoadedLab(Lab):
    """The load's phones are spread by a consistent hash."""

    def serve(self, served: Sequence[Gateway]) -> None:
        super().serve(served)
        network.ip(
            *(f"nexthop replace id {it} via {own_ip(it)} dev gateway{it}" for it in numbers(self.gateways)),
            f"nexthop replace id 1000 group {'/'.join(map(str, numbers(served)))} type resilient buckets 4096 idle_timer 0",
            f"route replace {FLEET_IP} nhid 1000",
        )

    def load(self, options: argparse.Namespace) -> Process:
        network.ip(f"route add {LOAD_RANGE} via 10.0.0.2")
        network.shell(f"ip -n {network.PHONES} route add local {LOAD_RANGE} dev lo")
        flags = f"{options.load.resolve()} --phones {options.load_phones} --duration {options.seconds} --cluster"
        flags += f" --connect {FLEET_IP}:{PORT} --source-range {LOAD_RANGE} --json load.json {options.load_flags}"
        return self.spawn(network.PHONES, [str(self.moorline), "phones", *flags.split()], "load.log")

    def totals(self) -> Counter[str]:
        totals: Counter[str] = Counter()
        for each in self.gateways:
            totals.update(metrics(each.number))
            for task in Path(f"/proc/{each.process.pid}/task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    name = "control_ns" if (task / "comm").read_text().startswith("cluster") else "workers_ns"
                    totals[name] += int((task / "schedstat").read_text().split()[0])
        return totals

    def called_silent(self) -> Counter[int]:
        logs = "".join(path.read_text() for path in self.directory.glob("gateway-*.log"))
        return Counter(map(int, re.findall(r"gateway (\d+) is now Silent", logs)))


class Scenes(Play):
    lab: LoadedLab

    def cost(self) -> list[Gateway]:
        began, before = time.monotonic(), self.lab.totals()
        time.sleep(COST_S)
        seconds, used = time.monotonic() - began, self.lab.totals() - before
        count, cpu = used["cluster_messages_ordered_total"], used["workers_ns"] + used["control_ns"]
        self.say(
            f"{count / seconds:.0f} publications a second on {cpu / seconds / 1e9:.2f} cores"
            f" ({used['control_ns'] / seconds / 1e9:.2f} for control). Each takes {used['workers_ns'] / count / 1000:.0f} µs"
            f" of the workers, {used['datagrams_sent_total'] / count:.1f} datagrams,"
            f" and {used['cluster_link_bytes_sent_total'] / count:.0f} B on links"
        )
        return []

    def strike(self, victims: list[Gateway]) -> list[Gateway]:
        witness = next(each for each in reversed(self.all) if each not in victims)

        def watch(began: float = time.monotonic()) -> None:
            holds_within(DOWN_S, lambda: witness.metric("cluster_silent_members") == len(victims), 0.01)
            out = time.monotonic() - began
            holds_within(30, lambda: witness.metric("cluster_shards_short") == 0, 0.01)
            self.say(f"out in {out:.2f} s, three copies in {time.monotonic() - began:.2f} s")

        watcher = threading.Thread(target=watch)
        watcher.start()
        self.kill(victims, DOWN_S)
        watcher.join()
        return victims

    def power(self) -> list[Gateway]:
        self.kill(self.all, 1)
        if self.options.load:
            holds_within(60, lambda: self.connections() > 0.99 * self.options.load_phones)
            self.say(f"{self.connections()} connections")
        return []

    def connections(self) -> int:
        return sum(each.metric("connections") or 0 for each in self.all)

    def resize(self) -> list[Gateway]:
        """Down to three by halves, and up again in the same steps."""
        sizes = [len(self.all)]
        while sizes[-1] > 3:
            sizes.append(max(3, sizes[-1] // 2))
        steps = [self.all[low:high] for high, low in pairwise(sizes)]
        for step in steps:
            self.stop(step, restarts=False)
        for step in reversed(steps):
            self.start(step)
        return []

    def serve_all_but(self, victims: list[Gateway]) -> None:
        super().serve_all_but(victims + [each for each in self.all if each.process.poll() is not None])

    def roll(self) -> list[Gateway]:
        self.rolling()
        return []

    def play(self, name: str) -> Scene:
        began, before = time.monotonic(), self.lab.called_silent()
        self.say(f"== {name}")
        struck = numbers(SCENES[name](self))
        if not holds_within(30, self.is_whole):
            self.troubles.append(f"{name}: shards still lack copies after 30 s")
        time.sleep(REST_S)
        if name != "power" and (wronged := sorted(set(self.lab.called_silent() - before) - set(struck))):
            self.say(f"wrongly called silent: {wronged}")
        return Scene(name, began * 1e6, time.monotonic() * 1e6, struck)


SCENES: dict[str, Callable[[Scenes], list[Gateway]]] = {
    "cost": Scenes.cost,
    "kill": lambda play: play.strike([play.follower()]),
    "leader": lambda play: play.strike([play.leader()]),
    "zone": lambda play: play.strike(play.all[(play.leader().number - 1) % 3 :: 3]),
    "rolling": Scenes.roll,
    "resize": Scenes.resize,
    "power": Scenes.power,
}


def print_waits(verdict: check.Verdict, scenes: list[Scene], gateways: int) -> None:
    """Of messages between phones whose gateways the scene has not killed, and of all."""

    def gateway_of(member: check.Member) -> int:
        return int(member.session.player[1:]) // 4 % gateways + 1

    waits = []
    for member in verdict.members.values():
        for at, kind, rest in member.events:
            if kind == "heard" and (sender := verdict.members.get(int(rest[0]))) and int(rest[1]) < len(sender.said):
                said = sender.said[int(rest[1])][0]
                if said > max(member.entered, sender.entered):
                    waits.append((said, (at - said) / 1000, gateway_of(member), gateway_of(sender)))
    for scene in scenes:
        within = [each for each in waits if scene.began - 1e5 < each[0] < scene.ended]
        others = sorted(wait for _, wait, *ends in within if not set(ends) & set(scene.struck)) or [0]
        figures = ", ".join(f"{others[int((len(others) - 1) * at)]:.1f}" for at in (0.5, 0.99, 1))
        worst = max((each[1] for each in within), default=0)
        print(f"  {scene.name}: others' p50, p99 and worst {figures} ms; anybody's worst {worst:.0f} ms")


def record(lab: LoadedLab, options: argparse.Namespace) -> tuple[list[Scene], list[str]]:
    lab.init_flags = f"--shards {options.shards}" if options.shards else ""
    lab.start()
    recorders = [lab.load(options)] if options.load else []
    words = ["cert.pem", *map(str, (options.gateways, options.phones, options.seconds)), "shared"]
    play = Scenes(lab, options)
    wait_until("the load is in", lambda: not options.load or play.connections() > 0.99 * options.load_phones, 180)
    recorders.append(lab.spawn(network.PHONES, [str(options.recorder.resolve()), *words], "sessions"))
    play.fault.start = time.monotonic() * 1e6
    time.sleep(CALM_S)
    scenes = [play.play(name) for name in options.scenes]
    if scenes[-1].ended > play.fault.start + options.seconds * 1e6:
        play.troubles.append("the scenes have outlasted the record: raise --seconds")
    (lab.directory / "fault.json").write_text(json.dumps(asdict(play.fault)))
    (lab.directory / "scenes.json").write_text(json.dumps([asdict(each) for each in scenes]))
    play.troubles += [f"{each.args!r} failed" for each in recorders if each.wait() != 0]
    (lab.directory / "metrics").write_text("".join(page(each, "/metrics") or "" for each in numbers(lab.gateways)))
    play.stop(lab.gateways, restarts=False)
    return scenes, play.troubles


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in "moorline", "recorder", "folder":
        parser.add_argument(name, type=Path)
    parser.add_argument("scenes", choices=SCENES, nargs="+")
    parser.add_argument("--gateways", type=int, default=100, help="in three zones")
    parser.add_argument("--shards", type=int)
    parser.add_argument("--phones", type=int, default=400, help="the recorder's")
    parser.add_argument("--seconds", type=int, default=50, help="of the record, which must outlast the scenes")
    parser.add_argument("--load", type=Path, help="a workload")
    parser.add_argument("--load-phones", type=int, default=10_000, help="in the whole cluster")
    parser.add_argument("--load-flags", default="--rooms --expect-outages", help="for `moorline phones`")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    network.isolate()
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    with LoadedLab(options.moorline.resolve(), folder, options.gateways, sys.argv[split + 1 :], True) as lab:
        scenes, troubles = record(lab, options)
    for trouble in troubles:
        print("  BROKEN", trouble)
    verdict = check.Verdict(*check.load(folder))
    print_waits(verdict, scenes, options.gateways)
    return int(verdict.report() or bool(troubles))


if __name__ == "__main__":
    sys.exit(main())
