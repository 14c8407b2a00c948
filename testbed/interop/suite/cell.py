"""Plays one case between the stack under test and one peer."""

import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from .cases import CASES
from .limits import Limit, limit_of, workaround
from .relay import Side
from .stage import Failure, Stage, program


@dataclass(frozen=True)
class Cell:
    case: str
    peer: str
    role: Side
    """The peer's."""

    def __str__(self) -> str:
        return f"{self.case}.{self.peer}-{self.role}"


@dataclass
class Outcome:
    """A pass, if there is neither a failure nor a limit."""

    failure: str | None = None
    limit: Limit | None = None
    seconds: float = 0


def play(cell: Cell, port: int, subject: str, build: Path, logs: Path) -> Outcome:
    limit = limit_of(cell.peer, cell.role, cell.case)
    if limit and not limit.symptom:
        return Outcome(limit=limit)
    folder, started = logs / str(cell), time.monotonic()
    folder.mkdir()
    programs = {cell.role: program(cell.peer, build), cell.role.other: program(subject, build)}
    programs[cell.role.other] += workaround(cell.peer, cell.role, cell.case)
    stage = Stage(programs, cell.role.other, port, folder)
    try:
        CASES[cell.case].play(stage)
        return Outcome(seconds=time.monotonic() - started)
    except (Failure, OSError, subprocess.TimeoutExpired) as failure:
        stage.write_traces()
        excused = limit and limit.excuses(str(failure), stage.wires())
        return Outcome(None if excused else str(failure), limit if excused else None, time.monotonic() - started)
    finally:
        stage.close()
