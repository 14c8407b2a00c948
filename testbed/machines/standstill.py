#!/usr/bin/env python3
"""Times rooms beside a cluster's load: how long each stands still, and how far back a quiet one can replay.

Each room has a `moorline room` player on each of two gateways. One says the time, and the other hears it. Run it in a folder
with cert.pem, and name gateways that will stay alive. It prints one line of JSON.
"""

import argparse
import asyncio
import atexit
import json
import statistics
import time
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from dataclasses import dataclass, field

FIRST_ROOM = 1 << 52  # Beyond the rooms of `moorline phones`.
PATIENCE_S = 15


@dataclass
class Record:
    said: list[float] = field(default_factory=list)
    heard: list[tuple[float, float]] = field(default_factory=list)
    log: str = ""

    def longest_wait(self, since: float, until: float) -> float:
        return max((at - said for said, at in self.heard if since <= said < until), default=0)


def end(process: Process) -> None:
    with suppress(ProcessLookupError):
        process.kill()


async def enter(options: argparse.Namespace, room: int, player: str, server: str, *flags: str) -> Process:
    command = (
        f"room {FIRST_ROOM + room} --player {player}-{room} --server {server} --ca cert.pem --server-name localhost"
    )
    process = await asyncio.create_subprocess_exec(
        options.moorline, *command.split(), *flags, stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    atexit.register(end, process)
    assert process.stderr
    while b"in room" not in (line := await process.stderr.readline()):
        if not line:
            raise SystemExit(f"{player} could not enter room {room} at {server}")
    return process


async def talk(options: argparse.Namespace, room: int, period: float, until: float) -> Record:
    record = Record()
    listener = await enter(options, room, "listener", options.servers[room % 2], "--stay")
    speaker = await enter(options, room, "speaker", options.servers[1 - room % 2])
    echoes = asyncio.gather(*(stream.read() for stream in (speaker.stdout, speaker.stderr, listener.stderr) if stream))

    async def listen() -> None:
        assert listener.stdout
        async for line in listener.stdout:
            record.heard.append((float(line.split()[-1]), time.monotonic()))

    listening = asyncio.create_task(listen())
    assert speaker.stdin
    while (now := time.monotonic()) < until:
        record.said.append(now)
        speaker.stdin.write(f"{now!r}\n".encode())
        await asyncio.sleep(period)
    while len(record.heard) < len(record.said) and time.monotonic() < until + PATIENCE_S:
        await asyncio.sleep(0.1)
    end(speaker)
    end(listener)
    await listening
    record.log = b"".join(await echoes).decode()
    return record


async def oldest_age(options: argparse.Namespace, room: int, at: float) -> int | None:
    """The age in seconds of the first message that a newcomer is given."""
    await asyncio.sleep(at - time.monotonic())
    reader = await enter(options, room, f"reader{at:.0f}", options.servers[0], "--history", "--stay")
    assert reader.stdout
    try:
        line = await asyncio.wait_for(reader.stdout.readline(), PATIENCE_S)
        return round(at - float(line.split()[-1]))
    except (TimeoutError, IndexError):
        return None
    finally:
        end(reader)
        await reader.wait()


async def measure(options: argparse.Namespace) -> dict[str, object]:
    began = time.monotonic()
    until, fault = began + options.seconds, began + options.fault_at
    quiet = range(options.quiet_rooms)
    periods = [1.0] * len(quiet) + [0.05] * options.rooms
    ages = {at: asyncio.gather(*(oldest_age(options, room, began + at) for room in quiet)) for at in options.replay_at}
    records = await asyncio.gather(*(talk(options, room, period, until) for room, period in enumerate(periods)))
    timed = records[len(quiet) :]
    # A line that was said just before the fault can be the one that waits longest.
    waits = sorted(round(1000 * record.longest_wait(fault - 1, until)) for record in timed)
    return {
        "calm_ms": round(1000 * max(record.longest_wait(began + 5, fault - 1) for record in timed)),
        "still_ms": [waits[0], round(statistics.median(waits)), waits[len(waits) * 9 // 10], waits[-1]],
        "over_1_s": sum(wait > 1000 for wait in waits),
        "wrong_rooms": sum([said for said, _ in record.heard] != record.said for record in records),
        "redials": sum(record.log.count("out of touch") for record in records),
        "oldest_s": {at: await each for at, each in ages.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moorline")
    parser.add_argument("servers", nargs=2, metavar="HOST:PORT")
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument(
        "--fault-at",
        type=int,
        required=True,
        help="`still_ms` is each room's longest wait from then: least, p50, p90, most",
    )
    parser.add_argument("--rooms", type=int, default=48, help="rooms of 20 lines a second, which are timed")
    parser.add_argument("--quiet-rooms", type=int, default=4, help="rooms of a line a second, which are replayed")
    parser.add_argument("--replay-at", type=int, nargs="*", default=[], metavar="SECOND")
    print(json.dumps(asyncio.run(measure(parser.parse_args()))))


if __name__ == "__main__":
    main()
