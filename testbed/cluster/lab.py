"""A cluster's gateways as processes in the fleet lab's network, and the faults that can be dealt to them."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from ipaddress import IPv4Network
from pathlib import Path

from rig import network
from rig.network import FLEET_IP, METRICS_PORT, PORT, own_ip
from rig.processes import PATIENCE_S, Process, Site, is_ready, join_flags, metrics, wait_until

FERRY_PORT = 443


def now_us() -> int:
    return time.time_ns() // 1000


def prepare_machine(number: int) -> None:
    """As the guides of moorline-ferry and moorline-web ask. The balancer's watch knows it by its MAC address."""
    inside = " ".join(network.inside(f"gateway{number}"))
    network.shell(
        f"{inside} ip link set eth0 address 02:00:00:00:00:{number:02x}",
        f"{inside} sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=2",
        f"{inside} nft table inet quiet {{ chain out {{ type filter hook output priority 0; "
        "icmp type destination-unreachable icmp code port-unreachable drop; }; }",
    )


class Lab(Site):
    """Each gateway has a ferry beside it, and one that is alone is no cluster."""

    def __init__(self, moorline: Path, gateway: list[str], numbers: list[int], directory: Path) -> None:
        super().__init__(moorline, directory, "--browser")
        self.gateway, self.flags, self.numbers = gateway, gateway[1:], sorted(numbers)
        self.previous = moorline.with_name("moorline-previous")
        self.processes: dict[int, Process] = {}
        self.ferries: dict[int, Process] = {}
        self.harms: list[dict[str, object]] = []
        self.absent_since: dict[int, int] = {}
        for number in numbers:
            prepare_machine(number)
        self.run("keys ferry ferry.key")

    def install(self, moorline: Path) -> None:
        """For the gateways and ferries that start from now on."""
        self.moorline, self.gateway = moorline, [str(moorline), *self.flags]

    def note(self, text: str) -> None:
        with (self.directory / "faults.log").open("a") as log:
            print(now_us(), text, file=log)

    def totals(self) -> Counter[str]:
        totals = Counter[str]()
        for number in self.numbers:
            totals.update(metrics(number))
        return totals

    def start(self, *numbers: int, wipe: bool = True) -> None:
        """It returns once all gateways are in, and the balancer has them."""
        self.note(f"start {numbers}")
        is_new_cluster = not self.processes and len(numbers) > 1
        for number in numbers:
            if wipe:
                shutil.rmtree(self.directory / f"state-{number}", ignore_errors=True)
            self.start_gateway(number)
            if number not in self.ferries:
                self.start_ferry(number)
        if is_new_cluster:
            self.found(numbers)
        self.await_all()
        self.balance_without()

    def start_gateway(self, number: int) -> None:
        role = f"{join_flags(self.numbers)} --shared-address {FLEET_IP}" if len(self.numbers) > 1 else "--take-over"
        flags = (
            f"--listen 0.0.0.0:{PORT} --id {number} --workers 2 --secret-file keyring {role} "
            f"--ferry-key ferry.key --state-dir state-{number} --metrics {own_ip(number)}:{METRICS_PORT}"
        )
        self.processes[number] = self.spawn(f"gateway{number}", [*self.gateway, *flags.split()], f"gateway{number}.log")
        self.note(f"gateway {number} is process {self.processes[number].pid}")

    def start_ferry(self, number: int) -> None:
        flags = f"--listen 0.0.0.0:{FERRY_PORT} --to {FLEET_IP}:{PORT} --from {own_ip(number)} --ferry-key ferry.key"
        command = [str(self.moorline), "ferry", *flags.split()]
        self.ferries[number] = self.spawn(f"gateway{number}", command, f"ferry{number}.log")
        listeners = [*network.inside(f"gateway{number}"), "ss", "-Hlt", f"sport = {FERRY_PORT}"]
        wait_until("the ferry listens", lambda: bool(subprocess.check_output(listeners)))

    def stop_ferries(self, how: signal.Signals, *numbers: int) -> None:
        self.note(f"{how.name} to the ferries of {numbers}")
        for ferry in map(self.ferries.pop, numbers):
            ferry.send_signal(how)
            ferry.wait(PATIENCE_S)

    def take_over(self, number: int) -> None:
        old = self.processes[number]
        self.start_gateway(number)
        if status := old.wait(PATIENCE_S):
            raise RuntimeError(f"the old process exited with {status}")

    def await_all(self) -> None:
        def is_in(number: int) -> bool:
            members = metrics(number).get("cluster_members")
            return is_ready(number) and (len(self.numbers) == 1 or members == len(self.numbers))

        wait_until("all are in", lambda: all(map(is_in, self.numbers)))
        for number in self.absent_since.keys() & self.numbers:
            self.add_harm("absence", self.absent_since.pop(number), [number])

    def balance_without(self, *numbers: int) -> None:
        self.note(f"balance without {numbers}")
        network.balance_over([number for number in self.numbers if number not in numbers])

    def send(self, how: signal.Signals, *numbers: int) -> None:
        self.note(f"{how.name} {numbers}")
        for number in numbers:
            if how in (signal.SIGTERM, signal.SIGKILL):
                self.absent_since.setdefault(number, now_us())
            self.processes[number].send_signal(how)

    def await_exit(self, *numbers: int) -> None:
        for number in numbers:
            if status := self.processes[number].wait(PATIENCE_S):
                raise RuntimeError(f"gateway {number} exited with {status}")
            self.note(f"exited {number}")

    def add_harm(self, cost: str, began: int, gateways: Sequence[int], **more: object) -> None:
        self.harms.append({"from": began, "until": now_us(), "cost": cost, "gateways": gateways, "killed": [], **more})

    @contextlib.contextmanager
    def harm(
        self, gateways: Sequence[int], *costs: str, phones: str = "", killed: Sequence[int] = ()
    ) -> Iterator[None]:
        """Tells the judge what a fault may cost those on these gateways, or in this range. Others may lose only time."""
        began = now_us()
        yield
        addresses = [str(IPv4Network(phones)[end]) for end in (0, -1)] if phones else None
        for cost in costs:
            self.add_harm(cost, began, gateways, addresses=addresses, killed=killed)

    def kill(self, *numbers: int) -> None:
        processes = [self.processes[it].pid for it in numbers]
        with self.harm(numbers, "rooms", "closes", "dials", "connections", killed=processes):
            self.send(signal.SIGKILL, *numbers)
            for number in numbers:
                self.processes[number].wait(PATIENCE_S)

    @contextlib.contextmanager
    def paused(self, *numbers: int) -> Iterator[None]:
        self.send(signal.SIGSTOP, *numbers)
        yield
        self.send(signal.SIGCONT, *numbers)

    @contextlib.contextmanager
    def dropping(self, *matches: str) -> Iterator[None]:
        self.note(f"drop {matches}")
        with network.dropping(*matches):
            yield
        self.note("healed")

    def cut(self, one: list[int], other: list[int], one_way: bool = False) -> contextlib.AbstractContextManager[None]:
        """Phones still reach both sides."""
        return self.dropping(*network.between(one, other, one_way))
