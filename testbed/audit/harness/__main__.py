"""Plays each lane's plan. `moorline`, `audit-client` and `audit-server` must be on the path."""

import argparse
import hashlib
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .notes import Notes, sleep_until
from .plans import LANES, PLANS, Lane
from .server import Server
from .wire import Wire, virtual_wire

PAD_BYTES = 1_000_003
STACKS = ["quinn", "moorline", "s2n"]
WORKLOAD = Path(__file__).parents[3] / "workloads/harbor.toml"


def prepare(record: Path) -> None:
    record.mkdir(parents=True)
    subprocess.run(["moorline", "cert", "localhost", "*.audit.test"], cwd=record, check=True, capture_output=True)
    (record / "pad").write_bytes(hashlib.shake_128(b"pad").digest(PAD_BYTES))


def port_of(lane: Lane, flags: argparse.Namespace) -> int:
    return int(flags.port) + LANES.index(lane)


def serve(lane: Lane, wire: Wire, flags: argparse.Namespace, clients: Future[None] | None) -> None:
    plan = PLANS[lane.plan]
    places = flags.record / lane.name, flags.notes / lane.name
    server = Server(*places, lane.program == "recorder", wire, port_of(lane, flags), flags.workers)
    server.flags += ["--shuffle-per-s", str(plan.moves_per_s)]
    server.flags += ["--carry-over"] if lane.carries_over else []
    try:
        server.start()
        for at_s, step in plan.steps:
            sleep_until(flags.start + at_s)
            step(server)
        if clients:
            clients.result()
        else:
            sleep_until(flags.start + plan.length_s + 60)
        server.stop()
    finally:
        server.process.kill()


def dial(lane: Lane, wire: Wire, flags: argparse.Namespace) -> None:
    directory, length_s = flags.record / lane.name, PLANS[lane.plan].length_s
    notes = Notes(flags.notes / lane.name / "clients.jsonl")
    server = ["--connect", f"{wire.host}:{port_of(lane, flags)}", "--ca", flags.record / "cert.pem"]
    recording = [*wire.far_end, "audit-client", *server, "--pad", flags.record / "pad"]
    recording += ["--record", flags.notes / lane.name / "client.jsonl"]
    recording += ["--phones", flags.recorded, "--stacks", *flags.stacks, "--until", flags.start + length_s]
    recording += ["--recorder"] if lane.program == "recorder" else []
    workload = WORKLOAD.with_name("one-address.toml") if lane.carries_over else flags.workload
    load = [*wire.far_end, "moorline", "phones", workload, *server, "--json", directory / "load.json"]
    load += ["--expect-outages"] if PLANS[lane.plan].ends_connections else []
    load += ["--source-range", wire.sources] if wire.sources else []
    load += ["--phones", flags.phones, "--duration", length_s - 4, "--threads", flags.threads, "--ramp-window", 1024]
    sleep_until(flags.start)
    notes.add("begin", lossy=flags.lossy, xdp=flags.xdp)
    with (
        (directory / "clients.log").open("wb") as log,
        subprocess.Popen([str(word) for word in recording], stdout=log, stderr=log) as client,
        subprocess.Popen([str(word) for word in load], stdout=log, stderr=log) as background,
    ):
        notes.watch_lag(client)
        notes.add("exit", program="audit-client", code=client.wait())
        notes.add("exit", program="moorline phones", code=background.wait())


def play(lanes: list[Lane], flags: argparse.Namespace) -> None:
    for lane in lanes:
        (flags.record / lane.name).mkdir()
        (flags.notes / lane.name).mkdir()
    with ExitStack() as wires, ThreadPoolExecutor(2 * len(lanes)) as pool:
        jobs = []
        for lane in lanes:
            wire = wires.enter_context(virtual_wire(LANES.index(lane))) if flags.xdp else Wire(flags.host)
            clients = pool.submit(dial, lane, wire, flags) if flags.side != "servers" else None
            jobs += [clients, pool.submit(serve, lane, wire, flags, clients) if flags.side != "clients" else None]
        for job in filter(None, jobs):
            job.result()


def main() -> None:
    parser = argparse.ArgumentParser(prog="harness", description=__doc__)
    parser.add_argument("side", choices=["prepare", "both", "servers", "clients"])
    parser.add_argument("record", type=Path, help="the directory that `prepare` makes")
    parser.add_argument("--quick", action="store_true", help="a short plan, with no long outage")
    parser.add_argument("--lane", nargs="+", choices=[lane.name for lane in LANES], help="only these plans")
    parser.add_argument("--workload", type=Path, default=WORKLOAD, help="what the background phones play")
    parser.add_argument("--phones", type=int, default=3000, help="background phones for each server")
    parser.add_argument("--recorded", type=int, default=96, help="recording phones for each server and stack")
    parser.add_argument("--stacks", nargs="+", choices=STACKS, help="theirs: all, or quinn with --quick")
    parser.add_argument("--workers", type=int, default=2, help="each server's threads")
    parser.add_argument("--threads", type=int, default=2, help="each background load's threads")
    parser.add_argument("--host", default="127.0.0.1", help="the servers' IPv4 address")
    parser.add_argument("--port", type=int, default=4433, help="the first of eleven")
    parser.add_argument("--start", type=float, default=time.time() + 2, help="a Unix time that both sides are given")
    parser.add_argument("--lossy", action="store_true", help="the path loses or delays packets")
    parser.add_argument("--xdp", action="store_true", help="with `both`: send by AF_XDP, on a virtual wire")
    flags = parser.parse_args()
    flags.stacks = flags.stacks or (["quinn"] if flags.quick else STACKS)
    if flags.side == "prepare":
        return prepare(flags.record)
    lanes = [x for x in LANES if (x.name in flags.lane if flags.lane else (x.plan == "quick") == flags.quick)]
    if flags.xdp and len(lanes) != 1:
        parser.error("--xdp needs one --lane, since a server takes queues of every wire in its namespace")
    print(f"Playing {', '.join(lane.name for lane in lanes)} for {PLANS[lanes[0].plan].length_s} s", flush=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # A note's write can wait tens of milliseconds for a disk, and would hold up the very thing that it times.
    with tempfile.TemporaryDirectory(prefix="moorline-audit-", dir="/dev/shm") as memory:
        flags.notes = Path(memory)
        try:
            play(lanes, flags)
        finally:
            for lane_notes in flags.notes.iterdir():
                shutil.copytree(lane_notes, flags.record / lane_notes.name, dirs_exist_ok=True)


main()
