"""A take-over, and a blow to either of its processes."""

import random
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass

from .notes import Process
from .server import DOWNTIME_S, Server

# Longer than any take-over should last. What is unsettled then is left for the checker to find.
PATIENCE_S = 15
# An old process that has committed exits within this time, whatever became of the new one.
EXIT_S = 2
PAUSE_S = (0.02, 1.5)


@dataclass(frozen=True)
class Blow:
    victim: str
    kind: str


BLOWS = [Blow(victim, kind) for kind in ("kill", "pause") for victim in ("new", "old")]


def _wait_until(condition: Callable[[], bool], seconds: float) -> bool:
    deadline = time.time() + seconds
    while not (held := condition()) and time.time() < deadline:
        time.sleep(0.002)
    return held


def _pause(server: Server, process: Process) -> None:
    server.notes.add("pause")
    process.send_signal(signal.SIGSTOP)
    time.sleep(random.uniform(*PAUSE_S))
    process.send_signal(signal.SIGCONT)
    server.notes.add("ready")


def take_over(server: Server, more_workers: int = 0, blow: Blow | None = None) -> None:
    """The blow falls at any moment of the time that the last clean take-over took, or just after."""
    server.scrape()
    workers, began = max(1, server.workers + more_workers), time.time()
    old, new = server.process, server.spawn(workers, "--take-over")
    server.watch(new)
    struck = None
    try:
        if blow:
            time.sleep(random.uniform(0, 1.1 * server.take_over_s))
            struck, victim = time.time(), old if blow.victim == "old" else new
            if blow.kind == "pause":
                _pause(server, victim)
            else:
                victim.kill()
                victim.wait()
        _wait_until(lambda: old.poll() is not None or new.poll() is not None, PATIENCE_S)
        settled = time.time()
        if blow == Blow("new", "kill"):
            _wait_until(lambda: old.poll() is not None, EXIT_S)
        server.process = old if old.poll() is None else new
        _wait_until(lambda: server.process.poll() is not None or server.scrape(), PATIENCE_S)
        codes = {"old": old.poll(), "new": new.poll()}
    finally:
        (new if server.process is old else old).kill()
    server.notes.add(
        "take_over", began=began, struck=struck, settled=settled, workers=workers, blow=blow and vars(blow), codes=codes
    )
    if not blow and server.process is new:
        server.take_over_s = settled - began
    if server.process.poll() is not None:
        server.notes.add("kill", t=struck or began, state="kept", secret="kept", victim="new")
        time.sleep(DOWNTIME_S)
        server.start()
    elif blow == Blow("old", "kill"):
        # Only the phones can tell whether this came before the commit.
        server.notes.add("kill", t=struck, state="kept", secret="kept", victim="old")
        server.notes.add("start", t=struck)
        server.notes.add("ready")


def in_a_row(server: Server, count: int) -> None:
    for _ in range(count):
        take_over(server, random.choice([-1, 0, 1, 2]))
