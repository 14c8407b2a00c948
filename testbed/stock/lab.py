"""A cluster under load, and its operator. Phones at 10.1.N.x reach machine N by the shared address."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from phones import TTL_BASE
from rig import network
from rig.network import FLEET_IP, METRICS_PORT, PHONES, PORT, own_ip
from rig.processes import Process, Site, holds_within, is_ready, join_flags, metrics, wait_until

HERE, MACHINES = Path(__file__).resolve().parent, range(1, 8)


class Lab(Site):
    def __init__(self, moorline: Path, directory: Path) -> None:
        super().__init__(moorline, directory)
        self.gateways, self.served, self.flags = dict[int, Process](), set[int](), ""
        self.record = self.enter_context((directory / "operator.record").open("w", 1))
        network.build([*MACHINES])
        for it in MACHINES:
            network.shell(f"ip netns exec gateway{it} sysctl -qw net.ipv4.ip_default_ttl={TTL_BASE + it}")
            network.shell(f"ip rule add from 10.1.{it}.0/24 lookup {it}")

    def begin(self, count: int, load: int) -> None:
        self.launch(*MACHINES[:count])
        self.found(MACHINES[:count])
        self.serve({*MACHINES[:count]})
        flags = f"--connect {FLEET_IP}:{PORT} --phones {load} --duration 600 --threads 2 --cluster --expect-outages"
        workload = f"{HERE}/../../workloads/players.toml --source-range 10.1.128.0/17"
        self.spawn(PHONES, f"{self.moorline} phones {workload} {flags}".split(), "load.log")
        command = f"{sys.executable} {HERE}/phones.py {{}} 48 {len(MACHINES)}"
        self.phones = [self.spawn(PHONES, command.format(it).split(), f"phones{it}.record") for it in (0, 48)]
        wait_until("the load is there", lambda: sum(metrics(it)["connections"] for it in self.served) >= load)
        time.sleep(4)

    def finish(self) -> None:
        time.sleep(8)
        self.claim("all that run are ready", all(map(is_ready, self.served)), self.status(min(self.served)))
        self.note("calm", sum(metrics(it).get("connections", 0) for it in self.served))
        time.sleep(1)
        for it in self.phones:
            assert it.stdin
            os.write(it.stdin.fileno(), b"\n")
        self.claim("the phones ran", not any(it.wait() for it in self.phones))

    def note(self, *fields: object) -> None:
        print(json.dumps([time.monotonic(), *fields]), file=self.record)

    def claim(self, what: str, holds: object, detail: object = "") -> None:
        self.note("claim", what, bool(holds), detail)

    @contextlib.contextmanager
    def excusing(self, machines: Collection[int], *costs: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.note("excuse", costs, [*machines], began)

    def serve(self, machines: set[int]) -> None:
        self.served, spares = machines, sorted(machines)
        targets = {it: it if it in machines else spares[it % len(spares)] for it in MACHINES}
        network.ip(*(f"route replace {FLEET_IP} via {own_ip(to)} table {it}" for it, to in targets.items()))
        network.balance_over(spares)

    def launch(self, *machines: int) -> None:
        for it in machines:
            flags = (
                f"gateway --listen 0.0.0.0:{PORT} --metrics {own_ip(it)}:{METRICS_PORT} --state-dir disk{it} --workers 2 "
                f"--secret-file keyring --no-pin --datapath udp --zone z{it % 3} --shared-address {FLEET_IP} {self.flags}"
            )
            command = f"{self.moorline} {flags} {join_flags(MACHINES)}".split()
            self.gateways[it] = self.spawn(f"gateway{it}", command, f"gateway{it}.log")

    def start(self, *machines: int) -> None:
        self.note("start", machines)
        self.launch(*machines)
        wait_until(f"{machines} are ready", lambda: all(map(is_ready, machines)))
        self.serve(self.served | {*machines})

    def send(self, sign: signal.Signals, *machines: int) -> None:
        self.note(sign.name, machines)
        for it in machines:
            self.gateways[it].send_signal(sign)
        if sign in (signal.SIGTERM, signal.SIGKILL):
            self.serve(self.served - {*machines} or self.served)

    def kill(self, *machines: int) -> None:
        with self.excusing(machines, "lost", "unconfirmed"):
            self.send(signal.SIGKILL, *machines)
            self.expect_exit(-signal.SIGKILL, *machines)

    def expect_exit(self, code: int, *machines: int) -> None:
        holds_within(100, lambda: all(self.gateways[it].poll() is not None for it in machines))
        codes = [self.gateways[it].poll() for it in machines]
        self.claim(f"{machines} exit with {code}", set(codes) == {code}, codes)

    @contextlib.contextmanager
    def stopping(self, *machines: int) -> Iterator[None]:
        with self.excusing(machines, "direct drained"):
            self.send(signal.SIGTERM, *machines)
            yield
            self.expect_exit(0, *machines)

    def command(self, code: int | None, verb: str, machine: int, more: str = "") -> str:
        words = f"{self.moorline} cluster {verb} {own_ip(machine)}:{PORT} {more} --secret-file keyring".split()
        done = subprocess.run(words, check=False, cwd=self.directory, capture_output=True, text=True, timeout=60)
        if code is not None:
            self.claim(f"{verb} {more} exits with {code}", done.returncode == code, done.stdout + done.stderr)
        return done.stdout or done.stderr

    def status(self, machine: int) -> dict[int, Any]:
        """The newest gateway at each machine's address, with the leader first and then the other voters."""
        status = json.loads(self.command(None, "status", machine, "--json"))
        rows = {int(it["address"].split(".")[2]): it for it in sorted(status["gateways"], key=lambda it: it["number"])}
        return dict(sorted(rows.items(), key=lambda it: (it[1]["number"] != status["leader"], not it[1]["is_voter"])))

    def by_rank(self) -> list[int]:
        return [it for it in self.status(min(self.served)) if it in self.served]
