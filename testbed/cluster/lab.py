"""A cluster's gateways as processes in the fleet lab's network, and the faults that can be dealt to them."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from http.client import HTTPConnection, HTTPException
from ipaddress import IPv4Network
from pathlib import Path

import network
from network import FLEET_IP, METRICS_PORT, PORT, own_ip

PATIENCE_S = 60
FERRY_PORT = 443


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.1)


def now_us() -> int:
    return time.time_ns() // 1000


def prepare_machine(number: int) -> None:
    """As docs/ferry.md and the README's known issues ask. The balancer's watch knows it by its MAC address."""
    inside = " ".join(network.inside(f"gateway{number}"))
    network.shell(
        f"{inside} ip link set eth0 address 02:00:00:00:00:{number:02x}",
        f"{inside} sysctl -qw net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=2",
        f"{inside} nft table inet quiet {{ chain out {{ type filter hook output priority 0; "
        "icmp type destination-unreachable icmp code port-unreachable drop; }; }",
    )


def kill_group(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait(PATIENCE_S)


class Lab(contextlib.ExitStack):
    """Each gateway has a ferry beside it, and one that is alone is no cluster. Leaving kills every process."""

    def __init__(self, moorline: Path, gateway: list[str], numbers: list[int], directory: Path) -> None:
        super().__init__()
        self.moorline, self.gateway, self.directory = moorline, gateway, directory
        self.flags = gateway[1:]
        self.previous = moorline.with_name("moorline-previous")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.ferries: dict[int, subprocess.Popen[bytes]] = {}
        self.harms: list[dict[str, object]] = []
        self.absent_since: dict[int, int] = {}
        self.write_list(numbers)
        for number in numbers:
            prepare_machine(number)
        self.certificate_hash = self.run("cert --browser").split()[-1]
        self.run("keys ferry ferry.key")
        self.run("keys create keyring")

    def install(self, moorline: Path) -> None:
        """For the gateways and ferries that start from now on."""
        # The release before lacks that flag, and takes any origin.
        flags = [flag for flag in self.flags if moorline != self.previous or flag != "--any-origin"]
        self.moorline, self.gateway = moorline, [str(moorline), *flags]

    def write_list(self, numbers: list[int]) -> None:
        """A gateway reads it when it starts, and at SIGHUP."""
        self.numbers = sorted(numbers)
        (self.directory / "list").write_text("".join(f"{number} {own_ip(number)}:{PORT}\n" for number in self.numbers))

    def run(self, words: str) -> str:
        command = [str(self.moorline), *words.split()]
        return subprocess.check_output(command, cwd=self.directory, text=True, timeout=PATIENCE_S)

    def note(self, text: str) -> None:
        with (self.directory / "faults.log").open("a") as log:
            print(now_us(), text, file=log)

    def spawn(self, namespace: str, command: list[str], name: str = "") -> subprocess.Popen[bytes]:
        """With no namespace, it runs on the balancer."""
        with (self.directory / f"{name or namespace}.log").open("ab") as log:
            command = [*network.inside(namespace), *command] if namespace else command
            process = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.PIPE, stdout=log, stderr=log, process_group=0
            )
        self.callback(kill_group, process)
        return process

    def metrics(self, number: int) -> Counter[str]:
        """Empty for a gateway that does not answer."""
        connection = HTTPConnection(own_ip(number), METRICS_PORT, timeout=5)
        with contextlib.suppress(OSError, HTTPException), contextlib.closing(connection):
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
            pairs = (line.removeprefix("moorline_").rsplit(" ", 1) for line in lines if not line.startswith("#"))
            return Counter({name: int(float(value)) for name, value in pairs})
        return Counter()

    def totals(self) -> Counter[str]:
        return sum(map(self.metrics, self.numbers), Counter())

    def start(self, *numbers: int) -> None:
        """With empty disks. It returns once all gateways are in, and the balancer has them."""
        self.note(f"start {numbers}")
        for number in numbers:
            shutil.rmtree(self.directory / f"state-{number}", ignore_errors=True)
            self.start_gateway(number)
            if number not in self.ferries:
                self.start_ferry(number)
        self.await_all()
        self.balance_without()

    def start_gateway(self, number: int) -> None:
        role = f"--cluster --shared-address {FLEET_IP}" if len(self.numbers) > 1 else "--take-over"
        flags = (
            f"--listen 0.0.0.0:{PORT} --id {number} --workers 2 --secret-file keyring --gateways list {role} "
            f"--ferry-key ferry.key --state-dir state-{number} --metrics {own_ip(number)}:{METRICS_PORT}"
        )
        self.processes[number] = self.spawn(f"gateway{number}", [*self.gateway, *flags.split()])
        self.note(f"gateway {number} is process {self.processes[number].pid}")

    def start_ferry(self, number: int) -> None:
        flags = f"--listen 0.0.0.0:{FERRY_PORT} --to {FLEET_IP}:{PORT} --from {own_ip(number)} --ferry-key ferry.key"
        command = [str(self.moorline), "ferry", *flags.split()]
        self.ferries[number] = self.spawn(f"gateway{number}", command, f"ferry{number}")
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
            metrics = self.metrics(number)
            return metrics["cluster_members"] == len(self.numbers) if len(self.numbers) > 1 else bool(metrics)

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
        """The balancer, through which all packets pass, drops those that match."""
        table, rules = f"table ip drop{now_us()}", "".join(f"{match} drop; " for match in matches)
        self.note(rules)
        chain = f"chain pass {{ type filter hook forward priority 0; {rules}}}"
        subprocess.run(["nft", f"{table} {{ {chain}; }}"], check=True, timeout=PATIENCE_S)
        try:
            yield
        finally:
            network.shell(f"nft delete {table}")
            self.note("healed")

    def cut(self, one: list[int], other: list[int], one_way: bool = False) -> contextlib.AbstractContextManager[None]:
        """Phones still reach both sides."""
        near, far = (f"{{ {', '.join(map(own_ip, side))} }}" for side in (one, other))
        ways = [f"ip saddr {near} ip daddr {far}", f"ip saddr {far} ip daddr {near}"]
        return self.dropping(*ways[: 1 if one_way else 2])
