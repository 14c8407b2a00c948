"""A gateway with its ferry, and players that are `moorline connect` processes."""

import asyncio
import itertools
import random
import struct
import time
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from links import GATEWAY_V4, GATEWAY_V6, Link, Links

PORT = 4433
NAME = "gateway.test"
TICK_S = 0.05
WIFI = Link(rtt_ms=20)
CELLULAR = Link(rtt_ms=50)
# A room's message: its length, and a sequence number in 100 bytes.
MESSAGE = struct.Struct(">HQ92x")


async def until(holds: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        await asyncio.sleep(0.01)


class Player:
    """Sends 20 messages a second to its room, and checks that the other member's come once each, in order."""

    def __init__(self, process: Process, log: Path) -> None:
        self.process = process
        self.log = log
        self.started_at = time.monotonic()
        self.joined_at: float | None = None
        self.arrivals: list[float] = []

    def moves(self) -> list[str]:
        return [line for line in self.log.read_text().splitlines() if "moved to" in line]

    def gap_ms(self, since: float) -> float:
        times = itertools.pairwise([*self.arrivals, time.monotonic()])
        return 1000 * max(later - earlier for earlier, later in times if later > since)

    async def listen(self, room: int) -> None:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(struct.pack(">cQ", b"R", room))
        if await self.process.stdout.readexactly(2) != bytes(2):
            raise ValueError(f"{self.log}: no welcome")
        self.joined_at = time.monotonic()
        while await self.process.stdout.readexactly(MESSAGE.size) == MESSAGE.pack(100, len(self.arrivals)):
            self.arrivals.append(time.monotonic())
        raise ValueError(f"{self.log}: message {len(self.arrivals)} is wrong")

    async def speak(self, other: "Player") -> None:
        assert self.process.stdin
        await until(lambda: bool(self.joined_at and other.joined_at), "a player to join")
        start = time.monotonic() + random.random() * TICK_S
        for number in itertools.count():
            await asyncio.sleep(start + number * TICK_S - time.monotonic())
            self.process.stdin.write(MESSAGE.pack(100, number))


class Matches:
    """Rooms of two: a phone, and an observer beside the gateway, whose arrivals show the way up."""

    def __init__(self, phones: list[Player], observers: list[Player]) -> None:
        self.phones = phones
        self.observers = observers

    async def play(self, seconds: float) -> None:
        """Waits that long, and then until everybody has had two more seconds of messages."""
        await asyncio.sleep(seconds)
        wanted = {player: len(player.arrivals) + 2 / TICK_S for player in self.phones + self.observers}
        await until(lambda: all(len(player.arrivals) >= count for player, count in wanted.items()), "messages")

    async def await_route(self, words: str) -> None:
        await until(lambda: all(words in "".join(phone.moves()[-1:]) for phone in self.phones), words)

    def moves(self) -> int:
        return sum(len(phone.moves()) for phone in self.phones)


class Stage:
    def __init__(self, moorline: Path) -> None:
        self._moorline = moorline
        self._numbers = itertools.count()
        self.links = Links()
        self.gateway: Process

    async def start(self, namespace: str, arguments: str) -> tuple[Process, Path]:
        log = Path(f"{arguments.split()[0]}{next(self._numbers)}.log")
        command = ["nsenter", f"--net=/run/netns/{namespace}", str(self._moorline), *arguments.split()]
        with await asyncio.to_thread(log.open, "w") as file:
            return await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE, stderr=file), log

    async def serve(self) -> None:
        Path("hosts").write_text(f"{GATEWAY_V6} {NAME}\n{GATEWAY_V4} {NAME}\n")
        for arguments in ("cert", "keys ferry ferry.key"):
            await (await self.start("gateway", arguments))[0].wait()
        both = f"--listen [::]:{PORT} --ferry-key ferry.key"
        self.gateway, log = await self.start("gateway", f"gateway {both} --workers 2 --no-pin --state-dir state")
        _, ferry_log = await self.start("gateway", f"ferry {both} --to {GATEWAY_V4}:{PORT}")
        await until(lambda: all("listening" in it.read_text() for it in (log, ferry_log)), "the servers")

    @asynccontextmanager
    async def matches(self, count: int, flags: str, host: str = GATEWAY_V4) -> AsyncIterator[Matches]:
        """A connection that ends, or a wrong byte, ends the block with an error."""
        matches, running = Matches([], []), []
        sides = [(matches.observers, "gateway", GATEWAY_V4, ""), (matches.phones, "phone", host, flags)]
        async with asyncio.TaskGroup() as tasks:
            for room in itertools.islice(self._numbers, count):
                for players, namespace, server, own in sides:
                    arguments = f"connect {server}:{PORT} --pin cert.pem --timeout 10s {own}"
                    players.append(Player(*await self.start(namespace, arguments)))
                    running.append(tasks.create_task(players[-1].listen(room)))
                pair = itertools.permutations([matches.phones[-1], matches.observers[-1]])
                running += [tasks.create_task(one.speak(other)) for one, other in pair]
            await matches.play(1)
            yield matches
            for task in running:
                task.cancel()
        for player in matches.phones + matches.observers:
            player.process.kill()
            await player.process.wait()
