#!/usr/bin/env python3
"""Grows an idle cluster on loopback and shrinks it again, and measures it at each size. Linux only.

Usage: idle.py PATH/TO/moorline [SIZE...]    (by default 4 16 40 100)

At each size it prints the CPU and memory of Raft's leader, a voter and another gateway. Then it kills a follower and
the leader, and prints how soon a third gateway has a plan without it, and how soon all shards have three copies again.
"""

import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

FIRST_PORT = 20_000
MEASURED_S = 5
PATIENCE_S = 120


def until(what: str, holds: Callable[[], object], began: float) -> str:
    while not holds():
        if time.monotonic() > began + PATIENCE_S:
            sys.exit(f"not within {PATIENCE_S} s: {what}")
        time.sleep(0.01)
    return f"{what} {time.monotonic() - began:.2f} s"


class Gateway:
    def __init__(self, moorline: Path, site: str, index: int) -> None:
        self.site, self.address, self.log = site, f"127.0.0.1:{FIRST_PORT + index}", Path(site, f"{index}.log")
        flags = f"--workers 1 --no-pin --secret-file keyring --listen {self.address} --metrics {self.address}"
        flags += f" --cluster --state-dir state-{index} --zone {index % 3}"
        flags += "".join(f" --join 127.0.0.1:{FIRST_PORT + seed}" for seed in range(3))
        self.command = [str(moorline), "gateway", *flags.split()]
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, cwd=self.site, stderr=log)

    def get(self, path: str) -> str | None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.address}{path}", timeout=PATIENCE_S) as page:
                return bytes(page.read()).decode()
        except OSError:
            return None

    def is_ready(self) -> bool:
        return self.get("/readyz") is not None

    def metric(self, name: str) -> int:
        lines = (self.get("/metrics") or "").splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(f"moorline_cluster_{name} "))

    def cpu_ns(self) -> int:
        tasks = Path(f"/proc/{self.process.pid}/task")
        return sum(int(path.read_text().split()[0]) for path in tasks.glob("*/schedstat"))

    def resident_mib(self) -> float:
        return int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) / 256


def await_ready(gateways: list[Gateway], began: float) -> str:
    return [until("ready in", each.is_ready, began) for each in gateways][-1]


def await_calm(gateways: list[Gateway]) -> None:
    """Until the copies have stopped moving, which the links' bytes show."""
    sent, began = -1, time.monotonic()

    def is_calm() -> bool:
        nonlocal sent
        time.sleep(1)
        before, sent = sent, gateways[-1].metric("link_bytes_sent_total")
        return before >= 0 and sent - before < 2000 * len(gateways)

    until("calm in", is_calm, began)


def print_cost(gateways: list[Gateway]) -> None:
    roles = [("other", "voter", "leader")[each.metric("is_voter") + each.metric("is_leader")] for each in gateways]
    before = [(each.cpu_ns(), time.monotonic_ns()) for each in gateways]
    time.sleep(MEASURED_S)
    costs = [
        (100 * (each.cpu_ns() - cpu) / (time.monotonic_ns() - began), each.resident_mib())
        for each, (cpu, began) in zip(gateways, before, strict=True)
    ]
    for role in sorted(set(roles)):
        cpu, memory = zip(*(cost for cost, its in zip(costs, roles, strict=True) if its == role), strict=True)
        print(f"  {role}: {statistics.median(cpu):.1f}% of a core, {statistics.median(memory):.0f} MiB")


def print_recovery(gateways: list[Gateway], is_leader: bool) -> None:
    victim = next(each for each in gateways if each.metric("is_leader") == is_leader)
    witness = next(each for each in reversed(gateways) if each is not victim and not each.metric("is_leader"))
    victim.process.kill()
    killed = time.monotonic()
    out = until("out in", lambda: witness.metric("silent_members"), killed)
    whole = until("three copies in", lambda: witness.metric("shards_short") == 0, killed)
    victim.process.wait()
    victim.start()
    print(f"  killed {'leader' if is_leader else 'follower'}: {out}, {whole},", await_ready([victim], time.monotonic()))


def play(moorline: Path, site: str, sizes: list[int], gateways: list[Gateway]) -> None:
    def run(*words: str) -> None:
        subprocess.run([moorline, *words], cwd=site, check=True, capture_output=True)

    run("cert")
    run("keys", "create", "keyring")
    gateways.extend(Gateway(moorline, site, index) for index in range(3))
    run("cluster", "init", gateways[0].address, "--secret-file", "keyring")
    await_ready(gateways, time.monotonic())
    for size in sizes:
        began = time.monotonic()
        gateways.extend(Gateway(moorline, site, index) for index in range(len(gateways), size))
        print(f"grown to {size}:", await_ready(gateways, began), flush=True)
        await_calm(gateways)
        print_cost(gateways)
        for is_leader in (False, True):
            print_recovery(gateways, is_leader)
            await_calm(gateways)
    for size in [*sizes[-2::-1], 3]:
        began = time.monotonic()
        for each in gateways[size:]:
            each.process.send_signal(signal.SIGTERM)
        codes = {each.process.wait(PATIENCE_S) for each in gateways[size:]}
        del gateways[size:]
        left = {name: gateways[0].metric(name) for name in ("has_leader", "silent_members", "shards_stranded")}
        print(f"shrunk to {size} in {time.monotonic() - began:.2f} s: exit codes {codes}, {left}", flush=True)
        if codes != {0} or list(left.values()) != [1, 0, 0]:
            sys.exit("the gateways have not left cleanly")


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    gateways: list[Gateway] = []
    site = tempfile.mkdtemp(prefix="moorline-idle-")
    print("the logs are in", site)
    try:
        play(Path(sys.argv[1]).resolve(), site, [int(size) for size in sys.argv[2:]] or [4, 16, 40, 100], gateways)
    finally:
        for each in gateways:
            each.process.kill()
            each.process.wait()


if __name__ == "__main__":
    main()
