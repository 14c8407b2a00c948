"""The processes and the relay that a browser plays against. All of them listen on loopback."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import threading
from collections import defaultdict
from pathlib import Path

HOST = "127.0.0.1"


def udp_socket() -> socket.socket:
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    made.bind((HOST, 0))
    return made


class Relay:
    """A NAT that can give its clients other ports. What comes to the old ones is then lost."""

    def __init__(self, server_port: int) -> None:
        self.server = (HOST, server_port)
        self.front = udp_socket()
        self.port: int = self.front.getsockname()[1]
        self.backs: dict[tuple[str, int], socket.socket] = defaultdict(udp_socket)
        threading.Thread(target=self.run, daemon=True).start()

    def change_ports(self) -> None:
        self.backs = defaultdict(udp_socket)

    def run(self) -> None:
        while True:
            clients = {back: client for client, back in self.backs.items()}
            for ready in select.select([self.front, *clients], [], [], 0.05)[0]:
                data, sender = ready.recvfrom(65536)
                if ready is self.front:
                    self.backs[sender].sendto(data, self.server)
                else:
                    self.front.sendto(data, clients[ready])


class Servers:
    """A gateway, two examples, and a native phone. `stack` ends every process that is started here."""

    def __init__(self, stack: contextlib.ExitStack, build: Path, folder: Path) -> None:
        self.stack, self.moorline, self.folder = stack, build / "moorline", folder
        self.hash = subprocess.check_output([self.moorline, "cert", "--browser"], cwd=folder, text=True).split()[-1]
        with udp_socket() as free:
            self.port: int = free.getsockname()[1]
        self.gateway = self.start_gateway()
        stack.callback(self.signal_gateway, signal.SIGKILL)
        self.phone: subprocess.Popen[bytes] | None = None
        self.relay = Relay(self.port)
        self.peer_port = int(self.last_word_of([build / "examples/test_peer", "cert.pem", "key.pem"]))
        self.dots = build / "examples/dots"

    def last_word_of(self, command: list[str | Path]) -> str:
        """Of its first line. The process goes on."""
        output = self.start(command).stdout
        assert output
        return output.readline().decode().split()[-1]

    def start_dots(self, origin: str) -> str:
        """Gives the address of its page, which `origin` may show too."""
        return self.last_word_of([self.dots, origin])

    def start(self, command: list[str | Path]) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_gateway(self) -> int:
        """Keys are updated and connections are moved all the time."""
        flags = f"--webtransport --any-origin --listen {HOST}:{self.port} --workers 2 --no-pin --take-over --detach"
        churn = "--update-keys-every-packets 5000 --shuffle-per-s 10"
        with open(self.folder / "gateway.log", "ab") as log:
            command = [str(self.moorline), "gateway", *flags.split(), *churn.split()]
            with subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, stderr=log) as starter:
                assert starter.stdout
                return os.pidfd_open(int(starter.stdout.readline()))

    def deploy(self) -> None:
        old, self.gateway = self.gateway, self.start_gateway()
        assert select.select([old], [], [], 30)[0], "the old gateway has not ended"

    def signal_gateway(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.gateway, number)

    def join(self, room: int) -> None:
        self.leave()
        self.phone = self.start([self.moorline, "connect", f"{HOST}:{self.port}", "--pin", "cert.pem"])
        self.write(b"R" + room.to_bytes(8))
        assert self.hear() == b""

    def leave(self) -> None:
        if self.phone:
            self.phone.kill()

    def drain(self) -> None:
        self.leave()
        self.signal_gateway(signal.SIGTERM)

    def write(self, data: bytes) -> None:
        assert self.phone and self.phone.stdin
        self.phone.stdin.write(data)
        self.phone.stdin.flush()

    def say(self, words: bytes) -> None:
        self.write(len(words).to_bytes(2) + words)

    def hear(self) -> bytes:
        assert self.phone and self.phone.stdout
        length = self.phone.stdout.read(2)
        assert len(length) == 2, "the phone's stream has ended"
        return self.phone.stdout.read(int.from_bytes(length))
