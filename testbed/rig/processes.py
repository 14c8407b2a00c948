"""Starting processes, waiting for them, and reading what gateways publish."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from .network import METRICS_PORT, PORT, inside, own_ip

PATIENCE_S = 60

Process = subprocess.Popen[bytes]


def holds_within(timeout_s: float, condition: Callable[[], object], every_s: float = 0.05) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every_s)
    return True


def wait_until(what: str, condition: Callable[[], object], timeout_s: float = PATIENCE_S) -> None:
    if not holds_within(timeout_s, condition):
        raise TimeoutError(f"gave up waiting until {what}")


def page(number: int, path: str) -> str | None:
    """What a gateway's metrics port has there, unless it gives an error or no answer."""
    connection = HTTPConnection(own_ip(number), METRICS_PORT, timeout=5)
    with contextlib.suppress(OSError, HTTPException), contextlib.closing(connection):
        connection.request("GET", path)
        answer = connection.getresponse()
        return answer.read().decode() if answer.status == 200 else None
    return None


def metrics(number: int) -> dict[str, int]:
    """Empty for a gateway that does not answer."""
    lines = (page(number, "/metrics") or "").splitlines()
    pairs = (line.removeprefix("moorline_").rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: int(float(value)) for name, value in pairs}


def is_ready(number: int) -> bool:
    return page(number, "/readyz") is not None


def join_flags(numbers: Sequence[int]) -> str:
    return " ".join(["--cluster", *(f"--join {own_ip(number)}:{PORT}" for number in numbers)])


def kill_group(process: Process) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait(PATIENCE_S)


class Site(contextlib.ExitStack):
    """A directory with a certificate and a keyring. Leaving it kills every process that it started."""

    cluster_id: str
    init_flags = ""

    def __init__(self, moorline: Path, directory: Path, certificate_flags: str = "") -> None:
        super().__init__()
        self.moorline, self.directory = moorline, directory
        self.certificate_note = self.run(f"cert {certificate_flags}")
        self.run("keys create keyring")

    def run(self, words: str) -> str:
        command = [str(self.moorline), *words.split()]
        return subprocess.check_output(command, cwd=self.directory, text=True, timeout=PATIENCE_S)

    def spawn(self, namespace: str | None, command: Sequence[str], log: str | Path) -> Process:
        """With no namespace, it runs on the balancer."""
        command = [*inside(namespace), *command] if namespace else command
        with (self.directory / log).open("ab") as output:
            process = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.PIPE, stdout=output, stderr=output, process_group=0
            )
        self.callback(kill_group, process)
        return process

    def order(self, verb: str, number: int, more: str = "") -> str:
        """Gives the cluster an operator's command, at this gateway."""
        return self.run(f"cluster {verb} {own_ip(number)}:{PORT} {more} --secret-file keyring")

    def found(self, numbers: Sequence[int]) -> None:
        wait_until("all have started", lambda: all(page(number, "/healthz") is not None for number in numbers))
        self.cluster_id = self.order("init", numbers[0], self.init_flags).split()[2]
        wait_until("all are ready", lambda: all(map(is_ready, numbers)))
