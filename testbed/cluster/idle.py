#!/usr/bin/env python3
"""Measures what an idle cluster costs, with all its gateways on loopback. Linux only.

Usage: idle.py PATH/TO/moorline GATEWAYS

It runs the gateways without --cluster and then with it, and prints each one's CPU in percent of a core. Then it kills
gateway 0, which is a judge, and prints how soon the last gateway on the list knows. Last it pauses the other judges
until everybody is out, and prints how soon all are back.
"""

import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

FIRST_PORT = 20_000
JUDGES = 8
MEASURED_S = 10
PATIENCE_S = 60

Gateways = list[subprocess.Popen[bytes]]


def metric(number: int, name: str) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.0.1:{FIRST_PORT + number}/metrics", timeout=PATIENCE_S) as page:
            lines = page.read().decode().splitlines()
    except OSError:
        return -1
    return next(int(line.split()[1]) for line in lines if line.startswith(f"moorline_{name} "))


def await_metric(number: int, name: str, is_wanted: Callable[[int], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_wanted(metric(number, name)):
        if time.monotonic() > deadline:
            sys.exit(f"gateway {number} is stuck at {name} {metric(number, name)}")
        time.sleep(0.01)


@contextmanager
def running(moorline: Path, count: int, flags: list[str]) -> Iterator[Gateways]:
    with tempfile.TemporaryDirectory() as site:
        for words in (["cert"], ["keys", "create", "keyring"]):
            subprocess.run([moorline, *words], cwd=site, check=True, capture_output=True)
        Path(site, "list").write_text("".join(f"{n} 127.0.0.1:{FIRST_PORT + n}\n" for n in range(count)))
        common = ["--workers", "1", "--no-pin", "--no-restart-hints", "--secret-file", "keyring", "--gateways", "list"]
        gateways: Gateways = []
        try:
            for number in range(count):
                address = f"127.0.0.1:{FIRST_PORT + number}"
                own = ["--id", str(number), "--listen", address, "--metrics", address]
                command = [str(moorline), "gateway", *own, *common, *flags]
                gateways.append(subprocess.Popen(command, cwd=site, stderr=subprocess.DEVNULL))
            yield gateways
        finally:
            for gateway in gateways:
                gateway.kill()
                gateway.wait()


def cpu_ns(gateway: subprocess.Popen[bytes]) -> int:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{gateway.pid}/task").glob("*/schedstat"))


def print_cpu(title: str, gateways: Gateways) -> None:
    time.sleep(2)
    before = [(cpu_ns(gateway), time.monotonic_ns()) for gateway in gateways]
    time.sleep(MEASURED_S)
    shares = [
        100 * (cpu_ns(gateway) - cpu) / (time.monotonic_ns() - began)
        for gateway, (cpu, began) in zip(gateways, before, strict=True)
    ]
    for name, some in (("the first 8", shares[:JUDGES]), ("the others", shares[JUDGES:])):
        if some:
            print(f"{title}, {name}: median {statistics.median(some):.2f}%, most {max(some):.2f}%")


def print_recovery(gateways: Gateways) -> None:
    for judge in gateways[1:JUDGES]:
        judge.send_signal(signal.SIGSTOP)
    time.sleep(2)
    for judge in gateways[1:JUDGES]:
        judge.send_signal(signal.SIGCONT)
    resumed = time.monotonic()
    for number in reversed(range(1, len(gateways))):
        await_metric(number, "cluster_terms_ended_total", lambda value: value > 0)
        await_metric(number, "cluster_members", lambda value: value == len(gateways) - 1)
    print(f"after an outage all were seen to be in within {time.monotonic() - resumed:.2f} s")


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    moorline, count = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    with running(moorline, count, []) as gateways:
        for number in range(count):
            await_metric(number, "connections", lambda value: value == 0)
        print_cpu("no cluster", gateways)
    with running(moorline, count, ["--cluster"]) as gateways:
        for number in range(count):
            await_metric(number, "cluster_members", lambda value: value == count)
        print_cpu("cluster", gateways)
        gateways[0].kill()
        killed = time.monotonic()
        await_metric(count - 1, "cluster_members", lambda value: value == count - 1)
        print(f"a killed judge was out in {time.monotonic() - killed:.2f} s")
        print("terms that ended elsewhere:", sum(metric(n, "cluster_terms_ended_total") for n in range(1, count)))
        print_recovery(gateways)


if __name__ == "__main__":
    main()
