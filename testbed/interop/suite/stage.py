"""One cell's processes and relays."""

import os
import select
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from .relay import Impairment, Relay, Side
from .wire import Wire

ANSWER_TIMEOUT_S = 25
LAST_PACKETS_S = 0.2
# RFC 9000 20.1. The second is how an application's close looks during the handshake.
HARMLESS_CLOSE_CODES = (0x00, 0x0C)


class Failure(Exception):
    """Why a cell does not pass."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Failure(otherwise)


def program(stack: str, build: Path) -> list[str]:
    if stack == "aioquic":
        return [sys.executable, str(Path(__file__).parents[1] / "peers/python/echo.py")]
    return [str(build / "debug" / stack.lower())]


def written(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


class Stage:
    """What a case acts on. `ours` is the side of the stack under test, which also writes the key log."""

    def __init__(self, programs: dict[Side, list[str]], ours: Side, port: int, folder: Path) -> None:
        self.ours = ours
        self.answer_timeout_s = ANSWER_TIMEOUT_S
        self._programs, self._folder = programs, folder
        self._server = "127.0.0.1", port
        self._processes: dict[Side, subprocess.Popen[bytes]] = {}
        self._relays: list[Relay] = []
        self._cleanup = ExitStack()

    def start(self, flags: dict[Side, str] | None = None, host: str = "127.0.0.1", certificate: str = "small") -> None:
        self._server = host, self._server[1]
        files = self._folder.parent
        arguments = {
            Side.SERVER: [f"--cert={files}/{certificate}.pem", f"--key={files}/key.pem"],
            Side.CLIENT: [f"--cert={files}/authority.pem"],
        }
        arguments[Side.SERVER].append(f"--listen={written(*self._server)}")
        for side in Side:
            self._programs[side] += [side, *arguments[side], *(flags or {}).get(side, "").split()]
            self._spawn(side)

    def restart_server(self) -> None:
        self._processes[Side.SERVER].kill()
        self._processes[Side.SERVER].wait()
        self._spawn(Side.SERVER)

    def replace_client(self) -> None:
        """The new one has no session ticket or address token."""
        self._end(Side.CLIENT)
        self._spawn(Side.CLIENT)

    def connect(self, delay: float = 0.005, impair: Impairment | None = None) -> Relay:
        """Makes a connection through a relay of its own, with this one-way delay in seconds."""
        relay = Relay(self._server, delay, impair)
        self._relays.append(relay)
        self.tell(f"connect {written(*relay.address)}")
        return relay

    def tell(self, command: str, expected: str = "ok") -> None:
        client = self._processes[Side.CLIENT]
        assert client.stdin
        client.stdin.write(f"{command}\n".encode())
        answer = self._answer(Side.CLIENT)
        moved = " after a change of address" if any(datagram.path for datagram in self._relays[-1].record) else ""
        require(answer == expected, f"{command.split()[0]}{moved}: {answer}")

    def finish(self) -> list[Wire]:
        """Ends both programs, and returns each connection's packets. Neither end may have met an error."""
        time.sleep(LAST_PACKETS_S)
        wires = self.wires()
        for wire in wires:
            for side in Side:
                for _, frame in wire.frames(side, "TRANSPORT_CLOSE"):
                    require(frame.fields[0] in HARMLESS_CLOSE_CODES, f"the {side} sent {frame}")
        for side in Side:
            self._end(side)
        return wires

    def write_traces(self) -> None:
        for index, wire in enumerate(self.wires()):
            (self._folder / f"connection-{index}.txt").write_text(wire.trace())

    def close(self) -> None:
        self._cleanup.close()
        for relay in self._relays:
            relay.close()

    def wires(self) -> list[Wire]:
        """Each connection's packets so far."""
        key_log = self._folder / "keys.log"
        key_log.touch()
        return [Wire(list(relay.record), key_log.read_text()) for relay in self._relays]

    def _spawn(self, side: Side) -> None:
        environment = {name: value for name, value in os.environ.items() if name != "SSLKEYLOGFILE"}
        if side is self.ours:
            environment["SSLKEYLOGFILE"] = str(self._folder / "keys.log")
        pipe = subprocess.PIPE
        with (self._folder / f"{side}.log").open("a") as log:
            process = subprocess.Popen(self._programs[side], 0, stdin=pipe, stdout=pipe, stderr=log, env=environment)
        self._processes[side] = self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        require(self._answer(side) == "ok", f"the {side} did not start")

    def _end(self, side: Side) -> None:
        process = self._processes[side]
        process.communicate(timeout=ANSWER_TIMEOUT_S)
        require(process.returncode == 0, f"the {side} exited with {process.returncode}")

    def _answer(self, side: Side) -> str:
        output = self._processes[side].stdout
        assert output
        if not select.select([output], [], [], self.answer_timeout_s)[0]:
            return "no answer"
        return output.readline().decode().strip() or f"the {side} exited"
