"""The flags, a cluster behind one address, and the faults of its deploys."""

import argparse
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from rig import network
from rig.network import FLEET_IP, METRICS_PORT, PHONE_RANGE, PHONES, PORT, own_ip
from rig.processes import PATIENCE_S, Process, Site, is_ready, join_flags, metrics, wait_until

NUMBERS = [1, 2, 3, 4, 5]
WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"
CHURN = "--rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 100"
LOSS = "meta l4proto udp ip saddr {0} numgen random mod 100 < 3"


def begin(parser: argparse.ArgumentParser, scenes: Iterable[str]) -> argparse.Namespace:
    parser.add_argument("scene", choices=list(scenes))
    parser.add_argument("--programs", type=Path, default="target/quick")
    parser.add_argument("--out", type=Path, default="target/moving-pages")
    parser.add_argument("--rounds", type=int, default=10, help="how often the fault is dealt")
    parser.add_argument("--loss", action="store_true", help="drop 3%% of the phones' packets, each way")
    parser.add_argument("--crowd", type=int, default=0, help="further phones, as load")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    flags = parser.parse_args()
    network.isolate()
    network.build(NUMBERS)
    network.shell("sysctl -qw net.ipv4.fib_multipath_hash_policy=1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    random.seed(flags.seed)
    name = f"{Path(parser.prog).stem}-{flags.scene}{'-loss' * flags.loss}-{flags.seed}"
    flags.programs, flags.out = flags.programs.resolve(), flags.out.resolve() / name
    shutil.rmtree(flags.out, ignore_errors=True)
    flags.out.mkdir(parents=True)
    print(name, flush=True)
    return flags


class Stage(Site):
    def __init__(self, flags: argparse.Namespace) -> None:
        super().__init__(flags.programs / "moorline", flags.out, "--browser")
        self.processes: dict[int, Process] = {}
        self.counts, self.crowd = Counter[str](), flags.crowd
        if flags.loss:
            self.enter_context(network.dropping(LOSS.format(FLEET_IP), LOSS.format("10.0.0.2")))

    def found_with(self, command: str) -> None:
        self.command = f"{command} {CHURN} {join_flags(NUMBERS)} --shared-address {FLEET_IP} --workers 2"
        for number in NUMBERS:
            self.start(number)
        self.found(NUMBERS)
        network.balance_over(NUMBERS)

    def add_crowd(self, workload: str, more: str = "") -> None:
        words = f"{self.moorline} phones {WORKLOADS / workload} --connect {FLEET_IP}:{PORT} --phones {self.crowd}"
        words += f" --source-range {PHONE_RANGE} --duration 3000 --expect-outages --threads 2 {more}"
        if self.crowd:
            self.spawn(PHONES, words.split(), "crowd.log")

    def start(self, number: int) -> None:
        own = f"--id {number} --state-dir state-{number} --metrics {own_ip(number)}:{METRICS_PORT}"
        words = f"{self.command} --listen 0.0.0.0:{PORT} --secret-file keyring {own}".split()
        self.processes[number] = self.spawn(f"gateway{number}", words, f"gateway{number}.log")

    def tally(self, number: int) -> None:
        found = metrics(number)
        self.counts.update({it: found.get(f"{it}_total", 0) for it in ("cluster_moves_adopted", "panics")})

    def deal(self, fault: str) -> None:
        """All phones gather on one gateway, and are then sent to another, by its deploy or only by the balancer."""
        source, target = random.sample(NUMBERS, 2)
        network.balance_over([source])
        time.sleep(random.uniform(1, 3))
        stopped = [source] * (fault != "rehash-kill")
        killed = [] if fault == "deploy" else [random.choice([target, target, source])]
        for number in {*stopped, *killed}:
            self.tally(number)
        for number in stopped:
            self.processes[number].terminate()
        network.balance_over([target])
        time.sleep(random.uniform(0, random.choice([0.05, 0.3, 1.5])))
        for number in killed:
            self.processes[number].kill()
            self.processes[number].wait(PATIENCE_S)
            network.balance_over([it for it in NUMBERS if it not in (*stopped, number)])
            time.sleep(random.uniform(0, 2))
            self.start(number)
        for number in set(stopped) - set(killed):
            if status := self.processes[number].wait(2 * PATIENCE_S):
                raise RuntimeError(f"gateway {number} exited with {status}")
            self.start(number)
        wait_until("all are ready", lambda: all(map(is_ready, NUMBERS)))
        self.counts[fault] += 1

    def end(self, breaches: list[str], missed_lies: list[str]) -> None:
        for number in self.processes:
            self.tally(number)
        (self.directory / "breaches").write_text("\n".join(breaches))
        print(dict(self.counts), f"{len(breaches)} breaches", *breaches[:20], sep="\n  ")
        if breaches or missed_lies or self.counts["panics"]:
            raise SystemExit(f"failed; lies that were missed: {missed_lies}")
