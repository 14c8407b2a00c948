"""A take-over, and a blow to either of its processes."""

import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import cycle

from .notes import Process
from .server import DOWNTIME_S, Server

# Longer than any take-over should last. What is unsettled then is left for the checker to find.
PATIENCE_S = 15
# An old process that has committed exits within this time, whatever became of the new one.
EXIT_S = 2
PAUSES_S = [0.02, 0.05, 0.12, 0.3, 1, 4]
# Between two blows, and after one that may have ended every connection.
REST_S = 0.5
RETURN_S = 4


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


def _wait_to_listen(server: Server, new: Process) -> None:
    _wait_until(lambda: new.poll() is not None or b"listening on" in server.log.read_bytes(), PATIENCE_S)


def _pause(server: Server, process: Process) -> None:
    server.notes.add("pause")
    process.send_signal(signal.SIGSTOP)
    time.sleep(random.choice(PAUSES_S))
    process.send_signal(signal.SIGCONT)
    server.notes.add("ready")


def take_over(server: Server, more_workers: int = 0, blow: Blow | None = None) -> None:
    """A blow falls at random in the time that the last clean successor took to listen, and most often near its end."""
    server.scrape()
    workers, began = max(1, server.workers + more_workers), time.time()
    old, new = server.process, server.spawn(workers, "--take-over")
    server.watch(new)
    struck = None
    try:
        if blow:
            time.sleep(server.take_over_s * random.triangular(0, 1.2, 1))
            struck, victim = time.time(), old if blow.victim == "old" else new
            if blow.kind == "pause":
                _pause(server, victim)
            else:
                victim.kill()
                victim.wait()
        else:
            _wait_to_listen(server, new)
            server.take_over_s = time.time() - began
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
    """Each successor starts as soon as the last one listens, while the process before that may still be there."""

    def note(old: Process, new_code: int | None, **times: float) -> None:
        _wait_until(lambda: old.poll() is not None or new_code is not None, PATIENCE_S)
        server.notes.add("take_over", **times, blow=None, codes={"old": old.poll(), "new": new_code})

    with ThreadPoolExecutor(count) as pool:
        for _ in range(count):
            workers, began = max(1, server.workers + random.randint(-1, 2)), time.time()
            old, new = server.process, server.spawn(workers, "--take-over")
            server.watch(new)
            _wait_to_listen(server, new)
            pool.submit(note, old, new.poll(), began=began, settled=time.time())
            server.process = new if new.poll() is None else old


def strike_for(server: Server, seconds: float) -> None:
    until = time.time() + seconds
    for blow in cycle(BLOWS):
        if time.time() > until:
            return
        lives = server.lives
        take_over(server, random.randint(-1, 1), blow)
        may_have_crashed = blow == Blow("old", "kill") or server.lives > lives + 1
        time.sleep(RETURN_S if may_have_crashed else REST_S)
