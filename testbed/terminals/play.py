"""Records `moorline room` players while gateways fail under load, and judges the record. Needs root."""

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import signal
import sys
import time
from asyncio.subprocess import PIPE
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import judge
from faults import Play
from lab import Gateway, Lab, numbers
from rig import network
from rig.processes import holds_within, metrics

# A chat, a match and a loud room: seconds between a player's lines, and their greatest length.
PACES = [(1.0, 60), (0.07, 150), (0.2, 8000)]
SHARED = f"{network.FLEET_IP}:{network.PORT}"


class HashedLab(Lab):
    """Each change of the balancer rehashes the flows, so that many connections move."""

    def serve(self, served: Sequence[Gateway]) -> None:
        super().serve(served)
        network.shell("sysctl -qw net.ipv4.fib_multipath_hash_policy=1")
        network.balance_over(numbers(served))


class Players:
    def __init__(self, lab: Lab, seconds: int) -> None:
        self.lab, self.start, self.end = lab, time.monotonic(), time.monotonic() + seconds
        self.ids, self.record = itertools.count(), lab.enter_context((lab.directory / "players").open("w"))

    def note(self, *words: object) -> None:
        print(f"{time.monotonic():.4f}", *words, file=self.record)

    async def read(self, run: int, kind: str, pipe: asyncio.StreamReader) -> None:
        async for raw in pipe:
            line = raw.decode().rstrip("\n")
            self.note(kind, run, judge.digest(line) if kind == "heard" else line[:200])

    async def run(self, room: int, name: str, seconds: float, ending: str, flags: str = "") -> None:
        """One process. It ends by `eof`, `term` or `kill`. `nap` stops it for a while, and `stay` outlasts the rest."""
        run, own = next(self.ids), [f"{network.own_ip(each.number)}:{network.PORT}" for each in self.lab.gateways]
        servers = random.choice([[SHARED], random.sample(own, len(own))])
        words = f"room {judge.FIRST_ROOM + room} --player {name} --ca cert.pem --server-name localhost --timeout 2m"
        command = [*network.inside(network.PHONES), str(self.lab.moorline), *words.split(), *flags.split()]
        self.note("start", run, room, name, servers[0], flags)
        process = await asyncio.create_subprocess_exec(
            *command, "--server", *servers, stdin=PIPE, stdout=PIPE, stderr=PIPE, cwd=self.lab.directory
        )
        assert process.stdin and process.stdout and process.stderr
        reading = asyncio.gather(self.read(run, "heard", process.stdout), self.read(run, "told", process.stderr))
        (pause, longest), until = PACES[room % len(PACES)], min(self.end, time.monotonic() + seconds)
        nap_at = self.start + random.uniform(5, 30) if ending == "nap" else self.end + 1
        with contextlib.suppress(ProcessLookupError, ConnectionError):
            for ticket in itertools.count():
                await asyncio.sleep(random.uniform(0, 2 * pause))
                if time.monotonic() > nap_at:
                    self.note("nap", run)
                    process.send_signal(signal.SIGSTOP)
                    await asyncio.sleep(random.choice([3, 7, 20, 45]))
                    process.send_signal(signal.SIGCONT)
                    nap_at = judge.NEVER
                self.note("said", run, length := random.randint(20, longest))
                process.stdin.write(f"{judge.line(run, ticket, length)}\n".encode())
                await process.stdin.drain()
                if time.monotonic() > until:
                    break
            await asyncio.sleep(8 * (ending == "stay"))
            self.note("ask", run, ending := "eof" if ending in ("nap", "stay") else ending)
            if ending == "eof":
                process.stdin.close()
            else:
                process.send_signal(signal.SIGKILL if ending == "kill" else signal.SIGTERM)
        if not (await asyncio.wait([reading], timeout=90))[0]:
            self.note("hang", run)
            process.kill()
        await reading
        self.note("exit", run, await process.wait())

    async def visit(self, room: int) -> None:
        while time.monotonic() < self.end:
            ending, flags = random.choice(["eof", "eof", "term"]), random.choice(["", "", "--history"])
            await self.run(room, f"visitor{next(self.ids)}", random.uniform(1, 12), ending, flags)

    async def weigh(self) -> None:
        while time.monotonic() < self.end:
            for each in self.lab.gateways:
                if not each.is_paused and each.process.poll() is None:
                    held = (await asyncio.to_thread(metrics, each.number)).get("held_bytes")
                    self.note("held", each.number, -1 if held is None else held)
            await asyncio.sleep(0.2)

    async def play(self, rooms: int, strike: Callable[[], None]) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.weigh())
            for room in range(rooms):
                for ending, seconds in ("stay", judge.NEVER), ("nap", judge.NEVER), ("kill", random.uniform(3, 12)):
                    tasks.create_task(self.run(room, f"{ending}{room}", seconds, ending))
                tasks.create_task(self.visit(room))
            await asyncio.sleep(8)
            tasks.create_task(asyncio.to_thread(strike))
        self.record.flush()


def zones(play: Play, count: int, each: int) -> list[Gateway]:
    return [it for zone in random.sample(range(3), count) for it in random.sample(play.all[zone::3], each)]


def stop_and_kill(play: Play) -> None:
    """A gateway dies while another's connections move to it."""
    stopping, dying = random.sample(play.all, 2)
    play.serve_all_but([stopping])
    stopping.process.terminate()
    time.sleep(random.uniform(0, 0.5))
    play.kill([dying], 2)
    play.reap(stopping.process, stopping.number, time.monotonic() + 60)
    play.start([stopping])


def lose_logs_unseen(play: Play) -> None:
    """One gateway is paused or cut off while three others restart."""
    dying = zones(play, 3, 1)
    absent = random.choice([each for each in play.all if each not in dying])
    with ThreadPoolExecutor() as pool:
        absence = pool.submit(play.pause if random.random() < 0.5 else play.cut, [absent], random.choice([3, 6, 12]))
        play.kill(dying, 0)
        absence.result()


SCENES: dict[str, Callable[[Play], None]] = {
    "two": lambda play: play.kill(random.sample(play.all, 2), random.choice([0, 2, 6])),
    "pause": lambda play: play.pause(random.sample(play.all, min(2, len(play.all))), random.choice([1, 3, 7, 13])),
    "rolling": Play.rolling,
    "stop-and-kill": stop_and_kill,
    "majority": lambda play: play.kill(zones(play, 2, 2), random.choice([3, 14])),
    "stall": lambda play: play.pause(play.all, 14),
    "cut-one": lambda play: play.cut(zones(play, 1, 1), 20),
    "cut-zone": lambda play: play.cut(zones(play, 1, 2), 20),
    "log": lambda play: play.kill(zones(play, 3, 1), random.choice([0, 3, 9])),
    "log-unseen": lose_logs_unseen,
    "all": lambda play: play.kill(play.all, random.choice([0, 3])),
    "take-over": Play.take_overs,
    "mixed": Play.mixed,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moorline", type=Path)
    parser.add_argument("folder", type=Path, help="must be new")
    parser.add_argument("scene", choices=SCENES, help="repeated whenever the cluster is whole again")
    parser.add_argument("--gateways", type=int, default=6)
    parser.add_argument("--rooms", type=int, default=18, help="of four players each")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--budget-mib", type=int, default=1024)
    parser.add_argument("--workload", type=Path, help="played twice as load, in raw groups and in sessions")
    parser.add_argument("--phones", type=int, default=2000, help="for each of the two")
    parser.add_argument("--seed", type=int, default=1)
    parser.set_defaults(kinds="kill,wipe,stop,pause,cut,mute,pair,loss,old-disk", hasty=False)
    options = parser.parse_args()
    network.isolate()
    random.seed(options.seed)
    folder, flags = options.folder.resolve(), ["--memory-budget", f"{options.budget_mib}MiB"]
    folder.mkdir(parents=True)
    with HashedLab(options.moorline.resolve(), folder, options.gateways, flags, True) as lab:
        lab.start()
        loads = []
        for number, kind in enumerate(["raw", "rooms"] if options.workload else []):
            words = f"phones {options.workload.resolve()} --phones {options.phones} --duration {options.seconds - 5}"
            words += f" --connect {SHARED} --source-range 10.1.{128 + 64 * number}.0/18 --threads 1 --expect-outages"
            words += f" --drain 15 --seed {number + 1}" + " --rooms" * number + " --cluster" * (options.gateways > 1)
            loads.append(lab.spawn(network.PHONES, [str(lab.moorline), *words.split()], f"load-{kind}"))
        play = Play(lab, options)

        def strike() -> None:
            while play.has_time():
                SCENES[options.scene](play)
                if options.gateways > 1 and not holds_within(30, play.is_whole):
                    play.troubles.append("shards still lack copies after 30 s")
                time.sleep(random.uniform(2, 4))

        asyncio.run(Players(lab, options.seconds).play(options.rooms, strike))
        print("  the loads exited with", [each.wait(120) for each in loads])
        play.troubles += [f"gateway {it.number} has died" for it in lab.gateways if it.process.poll() is not None]
    scene = {"budget": options.budget_mib << 20, "loses_logs": play.fault.all_struck, "troubles": play.troubles}
    (folder / "scene.json").write_text(json.dumps(scene))
    return judge.report(folder)


if __name__ == "__main__":
    sys.exit(main())
