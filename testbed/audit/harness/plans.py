"""What is done to each server, and when."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from .server import Server
from .take_over import in_a_row, strike_for, take_over


@dataclass(frozen=True)
class Plan:
    length_s: int
    steps: list[tuple[int, Callable[[Server], None]]]
    ends_connections: bool = True
    moves_per_s: int = 2000


PLANS = {
    "restarts": Plan(
        84,
        [
            (6, Server.back_up_state),
            (9, lambda server: server.kill(state="kept")),
            (20, lambda server: server.kill(state="old")),
            (33, lambda server: server.kill(state="empty")),
            (46, Server.drain),
            (60, lambda server: server.kill(state="kept", secret="lost")),
        ],
    ),
    # The recording phones' idle timeout is 12 s, and the sleepers' and the background's 30 s.
    "outages": Plan(
        84,
        [
            (3, Server.roll_secret),
            (6, lambda server: server.pause(2)),
            (10, Server.roll_secret),
            (13, lambda server: server.cut(2)),
            (18, Server.roll_secret),
            (21, lambda server: server.cut(18)),
            (44, lambda server: server.pause(33)),
        ],
    ),
    "deploys": Plan(
        84,
        [
            *((6 + 3 * index, partial(take_over, more_workers=more)) for index, more in enumerate([0, 1, -1, 2] * 3)),
            (42, Server.roll_secret),
            (43, take_over),
            (46, Server.roll_secret),
            (47, take_over),
            (50, Server.roll_secret),
            (51, take_over),
            (56, partial(in_a_row, count=20)),
            (68, partial(in_a_row, count=20)),
        ],
        ends_connections=False,
    ),
    "mishaps": Plan(
        84,
        [
            (6, take_over),
            (8, partial(strike_for, seconds=29)),
            (42, take_over),
            (44, partial(strike_for, seconds=29)),
        ],
    ),
    # A move replaces all of a connection's IDs. With few moves, phones come to use those that were minted one by one.
    "rotations": Plan(
        84, [(at_s, lambda server: server.kill(state="kept")) for at_s in range(10, 80, 11)], moves_per_s=10
    ),
    "quick": Plan(
        32,
        [
            (10, lambda server: server.kill(state="kept")),
            (16, lambda server: server.pause(1)),
            (18, lambda server: server.cut(1)),
            (23, Server.drain),
        ],
    ),
}


@dataclass(frozen=True)
class Lane:
    """One server, with its own plan and clients."""

    program: str
    plan: str

    @property
    def carries_over(self) -> bool:
        """Whether it is the recording server in take-overs, through which it carries no rooms."""
        return self.program == "recorder" and self.plan in ("deploys", "mishaps")

    @property
    def name(self) -> str:
        return f"{self.program}-{self.plan}"


LANES = [Lane(program, plan) for plan in PLANS for program in ("gateway", "recorder")]
LANES.remove(Lane("gateway", "rotations"))
