"""Finds the most phones that one gateway serves within budget."""

import json
import math
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

MOST_RUNS = 5

Run = dict[str, Any]
"""The load generator's last line."""


class NoFigure(Exception):
    """The search cannot go on."""


@dataclass
class Search:
    low: int
    high: int
    resolution: float
    """It ends when the bounds are within this ratio."""
    agreeing_runs: int
    """How many valid runs must agree that a load holds, or that it fails."""


def play(generator: list[str], gateway: list[str], phones: int) -> Run:
    command = [*generator, f"--phones={phones}", "--", *gateway]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    # 1 is a broken promise and 3 an invalid run. Both are results.
    if done.returncode not in (0, 1, 3) or not done.stdout:
        raise NoFigure(f"the load generator could not run:\n{done.stderr}")
    run: Run = json.loads(done.stdout.splitlines()[-1])
    return run


def describe(run: Run) -> str:
    delay, cost = run["delay_ms"]["all"], run["gateway"]
    verdict = "invalid" if not run["valid"] else "holds" if run["within_budget"] else "fails"
    costs = (
        cost
        and f"{cost['cores']:.2f} cores  {cost['us_per_delivered']:.1f} us/message  {cost['bytes_per_phone']} B/phone"
    )
    delays = f"p50 {delay['p50']:.2f}  p99 {delay['p99']:.1f}  p99.9 {delay['p999']:.1f} ms"
    return f"{verdict:<7}  {delays}  {costs}  {'; '.join(run['broken'])}"


def holds(search: Search, phones: int, play_at: Callable[[int], Run]) -> bool:
    outcomes: list[bool] = []
    for _ in range(MOST_RUNS):
        run = play_at(phones)
        if run["valid"]:
            outcomes.append(run["within_budget"])
            if outcomes.count(outcomes[-1]) == search.agreeing_runs:
                return outcomes[-1]
    raise NoFigure(f"too few valid runs at {phones} phones: the machine is busy, or the load generator is the limit")


def bisect(search: Search, play_at: Callable[[int], Run], result: dict[str, Any]) -> None:
    """Keeps `held` and `failed` in `result` up to date. The bounds are guesses, so only loads that were played count."""
    low, high = search.low, search.high
    while high / low > search.resolution and high - low > 1:
        phones = max(round(math.sqrt(low * high)), low + 1)
        if holds(search, phones, play_at):
            low = result["held"] = phones
        else:
            high = result["failed"] = phones
