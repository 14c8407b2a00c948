#!/usr/bin/env python3
"""Keeps a cluster's Raft group writing, while somebody cuts its machines' power, and checks that no change is ever undone.

Usage, in a folder with cert.pem, key.pem and keyring: durable.py PROGRAM OWN_IP SECONDS GATEWAY:PORT...

It has gateways admitted on this machine, kills each at once, and removes most of them. Rooms suffer from that.
"""

import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

FIRST_PORT, STREAMS = 5000, 3


class Witness:
    def __init__(self, program: str, own_ip: str, seconds: str, *gateways: str) -> None:
        self.program, self.own_ip, self.gateways = program, own_ip, gateways
        self.end = time.monotonic() + float(seconds)
        self.ports = itertools.count(FIRST_PORT)
        self.admitted: dict[int, str] = {}
        self.in_doubt: set[int] = set()
        self.removed: set[int] = set()
        self.seen: dict[int, set[int]] = {}
        self.broken: set[str] = set()
        self.cluster = self.status()["cluster"]

    def order(self, verb: str, *more: str) -> subprocess.CompletedProcess[str]:
        words = [self.program, "cluster", verb, random.choice(self.gateways), *more, "--secret-file", "keyring"]
        return subprocess.run(words, capture_output=True, text=True, check=False)

    def status(self) -> dict[str, Any]:
        answer = self.order("status", "--json")
        return dict(json.loads(answer.stdout)) if answer.returncode == 0 else {}

    def admit(self) -> int | None:
        address = f"{self.own_ip}:{next(self.ports)}"
        with tempfile.TemporaryDirectory() as disk:
            flags = f"--listen {address} --workers 1 --no-pin --secret-file keyring --no-shared-address --cluster"
            flags += f" --zone zone-0 --state-dir {disk} --join-timeout 20s --join " + " --join ".join(self.gateways)
            with subprocess.Popen([self.program, "gateway", *flags.split()], stderr=subprocess.PIPE, text=True) as it:
                line = next((line for line in it.stderr or [] if "in the cluster as gateway " in line), None)
                it.kill()
        if not line:
            return None
        number = int(line.split("as gateway ")[1].split(",")[0])
        if self.admitted.setdefault(number, address) != address:
            self.broken.add(f"{number} was given twice")
        return number

    def write(self) -> None:
        while time.monotonic() < self.end:
            if (number := self.admit()) and number % 8:
                self.remove(number)

    def remove(self, number: int) -> None:
        while time.monotonic() < self.end:
            answer = self.order("remove", str(number), "--cluster", self.cluster)
            if answer.returncode == 0:
                return self.removed.add(number)
            if "has no gateway" in answer.stderr:
                return None
            if "is running" not in answer.stderr and "hears no leader" not in answer.stderr:
                self.in_doubt.add(number)
            time.sleep(0.05)
        return None

    def members(self) -> set[int]:
        """Empty unless the gateway that is asked has a leader."""
        if not (status := self.status()):
            return set()
        members = {each["number"] for each in status["gateways"]}
        if self.seen.setdefault(status["version"], members) != members or status["cluster"] != self.cluster:
            self.broken.add(f"two plans have version {status['version']}")
        return members

    def read(self) -> None:
        while time.monotonic() < self.end:
            time.sleep(0.02)
            self.members()

    def judge(self) -> None:
        """A status may be a moment old, so this waits until the last change has reached every gateway."""
        time.sleep(2)
        last = next(filter(None, (self.members() for _ in range(10))), set())
        kept = self.admitted.keys() - self.removed - self.in_doubt
        self.broken |= {f"{it} was admitted, and is gone" for it in kept - last}
        self.broken |= {f"{it} was removed, and is back" for it in self.removed & last}
        if not last:
            self.broken.add("the cluster has no leader at the end")
        print(f"{len(self.admitted)} admitted, {len(self.removed)} removed, {len(self.seen)} versions read")


def main() -> int:
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    witness = Witness(*sys.argv[1:])
    with ThreadPoolExecutor(STREAMS + 1) as pool:
        for task in [pool.submit(work) for work in [witness.read, *[witness.write] * STREAMS]]:
            task.result()
    witness.judge()
    for each in sorted(witness.broken):
        print("BROKEN", each)
    return int(bool(witness.broken) or not witness.removed)


if __name__ == "__main__":
    sys.exit(main())
