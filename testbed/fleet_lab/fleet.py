"""Gateways and phones as processes in the lab's network."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from rig import network
from rig.network import FLEET_IP, METRICS_PORT, PORT
from rig.processes import Process, Site, metrics, wait_until

ORDINARY_USER = 65534
STOCK_BUFFER_BYTES = 2 * 212992
CHURN = "--rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 200"


@dataclass
class Options:
    moorline: Path
    previous: Path
    gateways: int
    phones: int
    workers: int
    stock: bool
    xdp: bool


def total(metrics: dict[str, int], name: str) -> int:
    """One series, or the sum over a family's labels."""
    values = [value for series, value in metrics.items() if name in (series, series.split("{")[0])]
    if not values:
        raise KeyError(name)
    return sum(values)


@dataclass
class Gateway:
    fleet: "Fleet"
    number: int
    flags: str
    clock_offset_s: int = 0
    probes: int = 0
    process: Process = field(init=False)

    def file(self, name: str) -> Path:
        return self.fleet.directory / f"{name}-{self.number}"

    def spawn(self, workers: int, more_flags: str = "") -> Process:
        words = (
            f"gateway --listen 0.0.0.0:{PORT} --id {self.number} --workers {workers} --no-pin {more_flags} "
            f"--secret-file {self.file('keyring').name} --gateways {self.file('list').name} "
            f"--state-dir {self.file('state').name} --metrics {network.own_ip(self.number)}:{METRICS_PORT} {self.flags}"
        )
        words += " --datapath xdp" if self.fleet.options.xdp else " --datapath udp"
        return self.fleet.spawn_program(f"gateway{self.number}", words, self.file("log"), self.wrapper())

    def take_over(self, workers: int) -> int:
        """Starts a successor, and returns the old process's exit status."""
        old, self.process, self.probes = self.process, self.spawn(workers, "--take-over"), 0
        wait_until("one of the two has ended", lambda: old.poll() is not None or self.process.poll() is not None)
        if old.poll() is None:
            raise RuntimeError(f"the successor of gateway {self.number} ended with {self.process.returncode}")
        return old.returncode

    def start(self) -> None:
        self.process, self.probes = self.spawn(self.fleet.options.workers), 0
        wait_until(f"gateway {self.number} is up", self.is_up)
        if self.fleet.options.stock and self.largest_buffer() != STOCK_BUFFER_BYTES:
            raise RuntimeError(f"gateway {self.number} has a socket buffer of {self.largest_buffer()} bytes")

    def wrapper(self) -> list[str]:
        """The command that gives the gateway its user, its socket buffers and its clock."""
        user, libraries, clock = [], [], []
        if self.fleet.options.stock:
            user = ["setpriv", f"--reuid={ORDINARY_USER}", f"--regid={ORDINARY_USER}", "--clear-groups"]
            libraries.append(str(self.fleet.directory / "stock_buffers.so"))
        if self.clock_offset_s:
            # The `faketime` program would fork, and signals would then miss the gateway.
            libraries.append(subprocess.check_output(["faketime", "now", "printenv", "LD_PRELOAD"], text=True).strip())
            clock = [f"FAKETIME={self.clock_offset_s:+}", "DONT_FAKE_MONOTONIC=1"]
        return [*user, "env", f"LD_PRELOAD={' '.join(libraries)}", *clock]

    def sockets(self) -> str:
        """The listening sockets on its host, with their buffers."""
        return subprocess.check_output([*network.inside(f"gateway{self.number}"), "ss", "-Htulmn"], text=True)

    def largest_buffer(self) -> int:
        return max(map(int, re.findall(r"[rt]b(\d+)", self.sockets())))

    def is_up(self) -> bool:
        return bool(metrics(self.number))

    def metrics(self) -> dict[str, int]:
        if not (values := metrics(self.number)):
            raise RuntimeError(f"gateway {self.number} does not answer")
        return values

    def count(self, name: str) -> int:
        return total(self.metrics(), name)

    def phones(self) -> int:
        """From counters, since the `connections` gauge misses one that is moving between workers."""
        metrics = self.metrics()
        return total(metrics, "handshakes_completed_total") - total(metrics, "connections_ended_total")

    def connections_ended(self) -> int:
        return self.count("connections_ended_total") - self.probes

    def cpu_s(self) -> float:
        threads = Path(f"/proc/{self.process.pid}/task").glob("*/schedstat")
        return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9

    def reload(self) -> None:
        before = self.count("reloads_total")
        self.process.send_signal(signal.SIGHUP)
        wait_until(f"gateway {self.number} has reloaded", lambda: self.count("reloads_total") > before)

    def take_keyring(self) -> None:
        shutil.copy(self.fleet.directory / "keyring", self.file("keyring"))
        self.fleet.hand_over(self.file("keyring"))

    def take_list(self, ips: dict[int, str]) -> None:
        self.file("list").write_text("".join(f"{number} {ip}:{PORT}\n" for number, ip in ips.items()))

    def stop(self, how: signal.Signals) -> int:
        self.process.send_signal(how)
        return self.process.wait(timeout=60)


class Fleet(Site):
    def __init__(self, options: Options, directory: Path) -> None:
        super().__init__(options.moorline, directory)
        self.options, self.numbers = options, list(range(1, options.gateways + 1))
        self.gateways: list[Gateway] = []
        self.moorline = directory / "moorline"
        self.install(options.moorline)
        self.callback(os.remove, self.moorline)
        if options.stock:
            source = Path(__file__).with_name("stock_buffers.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / "stock_buffers.so", source], check=True)
        self.hand_over(directory)

    def install(self, program: Path) -> None:
        """For what starts from now on. It is a copy, since an ordinary user may be unable to reach the checkout."""
        self.moorline.unlink(missing_ok=True)
        shutil.copy(program, self.moorline)

    def hand_over(self, path: Path) -> None:
        """Makes a file the gateways' own."""
        if self.options.stock:
            os.chown(path, ORDINARY_USER, ORDINARY_USER)

    def spawn_program(self, namespace: str, words: str, log: Path, wrapper: Iterable[str] = ()) -> Process:
        return self.spawn(namespace, [*wrapper, str(self.moorline), *words.split()], log)

    def start(self, flags: str = CHURN, preferred: bool = False, clock_offsets_s: tuple[int, ...] = (0,)) -> None:
        self.hand_over(self.directory / "key.pem")
        network.balance_over(self.numbers)
        for number in self.numbers:
            own = f" --preferred-address {network.own_ip(number)}:{PORT}" if preferred else ""
            gateway = Gateway(self, number, flags + own, clock_offsets_s[(number - 1) % len(clock_offsets_s)])
            gateway.take_keyring()
            gateway.take_list({sibling: network.own_ip(sibling) for sibling in self.numbers})
            gateway.start()
            self.gateways.append(gateway)

    def others(self, gateway: Gateway) -> list[Gateway]:
        return [other for other in self.gateways if other is not gateway]

    def balance_without(self, gateway: Gateway | None) -> None:
        network.balance_over([other.number for other in self.gateways if other is not gateway])

    def count(self, name: str) -> int:
        return sum(gateway.count(name) for gateway in self.gateways)

    def phones(self) -> int:
        return sum(gateway.phones() for gateway in self.gateways)

    def wait_for_phones(self) -> None:
        wait_until("every phone is connected", lambda: self.phones() == self.options.phones)


class Phones:
    """`moorline phones` at the fleet's address. No phone leaves, so every lost connection is accounted for.

    Only a cluster gets rooms, since the balancer splits their members.
    """

    def __init__(
        self,
        fleet: Fleet,
        duration_s: int,
        rebind_every_s: float = 10,
        ticks: bool = True,
        outages: bool = False,
        cluster: bool = False,
    ) -> None:
        count = fleet.options.phones
        tick = '{ kind = "tick", period_ms = 1000, bytes = [32, 96] },' if ticks else ""
        room = '{ kind = "room", hz = 1, bytes = [32, 200], room_size = [2, 6] },' if cluster else ""
        (fleet.directory / "workload.toml").write_text(f"""
            phones = {count}
            duration_s = {duration_s}
            [[population]]
            name = "player"
            share = 1.0
            streams = [
              {{ kind = "echo", hz = 4, bytes = [32, 200] }},
              {{ kind = "echo", hz = 0.1, bytes = [64, 4096], fresh = true }},
              {{ kind = "download", bytes = [20000, 200000], every_s = 300 }},
              {tick}
              {room}
            ]
            [churn]
            rebinds_per_s = {count / rebind_every_s}
        """)
        self.log = fleet.directory / "phones.log"
        self.json = fleet.directory / "phones.json"
        words = (
            f"phones workload.toml --connect {FLEET_IP}:{PORT} --ca cert.pem --source-range {network.PHONE_RANGE} "
            f"--threads {max(2, len(os.sched_getaffinity(0)) // 2)} --json {self.json.name} {'--expect-outages' if outages else ''}"
        )
        self.process = fleet.spawn_program(network.PHONES, words + " --cluster" * cluster, self.log)
        fleet.wait_for_phones()
        # Before its phones dial, the program makes and closes connections to see that the fleet is up.
        for gateway in fleet.gateways:
            gateway.probes = gateway.count('connections_ended_total{cause="peer"}')

    def finish(self) -> dict[str, Any]:
        status = self.process.wait(timeout=180)
        if not self.json.exists():
            raise RuntimeError(f"the phones did not run:\n{self.log.read_text()}")
        return {**json.loads(self.json.read_text()), "exit_status": status}
