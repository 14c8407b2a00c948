"""What is done to each server, and when."""

from collections.abc import Callable
from dataclasses import dataclass

from .server import Server


@dataclass(frozen=True)
class Plan:
    length_s: int
    steps: list[tuple[int, Callable[[Server], None]]]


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
    def name(self) -> str:
        return f"{self.program}-{self.plan}"


LANES = [Lane(program, plan) for plan in PLANS for program in ("gateway", "recorder")]
