"""Notes when a CPU itself stands still, as when a host takes it from its virtual machine.

No thread then waits in the kernel's queue, so the kernel's count of waiting misses it.
"""

import multiprocessing
import os
import time
from pathlib import Path

from .notes import LAG_S, Notes

NAP_S = 0.005


def _clock() -> tuple[float, float]:
    """The time, and how long this process has waited behind others for its CPU."""
    schedstat = Path("/proc/self/schedstat")
    while True:
        before, now, after = schedstat.read_text().split()[1], time.time(), schedstat.read_text().split()[1]
        if before == after:
            return now, int(after) / 1e9


def _watch(cpu: int, parent: int, notes: list[Notes]) -> None:
    os.sched_setaffinity(0, {cpu})
    then, waited_then = _clock()
    while os.getppid() == parent:
        time.sleep(NAP_S)
        now, waited = _clock()
        # Waiting behind others is left out, so that no server can earn this excuse by being busy.
        lost = now - then - NAP_S - (waited - waited_then)
        if lost > LAG_S:
            for lane in notes:
                lane.add("standstill", cpu=cpu, since=then + NAP_S, until=then + NAP_S + lost)
        then, waited_then = now, waited


def watch_cpus(notes: list[Notes]) -> None:
    """Keeps a process napping on each CPU until this one ends. It forks, so call it before starting threads."""
    for cpu in os.sched_getaffinity(0):
        multiprocessing.get_context("fork").Process(target=_watch, args=(cpu, os.getpid(), notes), daemon=True).start()
