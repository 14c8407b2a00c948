"""Draws p99 delay against phones."""

from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

from .build import STACKS

BUDGET_MS = 10
# Okabe and Ito's palette, which colour-blind readers can tell apart.
COLOURS = dict(zip(STACKS, ["#0072b2", "#56b4e9", "#e69f00", "#009e73", "#cc79a7", "#d55e00", "#000000"], strict=True))


def draw(results: dict[str, Any], path: Path) -> None:
    """Every valid run is a point, and each stack's line joins the medians."""
    figure = Figure(figsize=(8, 4.8), layout="constrained")
    axes = figure.add_subplot(xscale="log", yscale="log", xlabel="phones", ylabel="p99 delay (ms)")
    for stack, result in results.items():
        delays: dict[int, list[float]] = defaultdict(list)
        for run in result["runs"]:
            if run["valid"]:
                delays[run["phones"]].append(run["delay_ms"]["all"]["p99"])
                axes.plot(run["phones"], delays[run["phones"]][-1], ".", color=COLOURS[stack])
        loads = sorted(delays)
        label = f"{stack}: holds {result['held']:,}" if result["held"] else f"{stack}: held no load tried"
        axes.plot(loads, [median(delays[load]) for load in loads], color=COLOURS[stack], label=label)
    axes.axhline(BUDGET_MS, color="grey", linestyle="--", linewidth=1, label=f"budget: {BUDGET_MS} ms")
    axes.set_title("; ".join(sorted({result["setup"] for result in results.values()})), fontsize="medium", wrap=True)
    axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 3, 5)))
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.yaxis.set_major_formatter("{x:,g}")
    for axis in axes.xaxis, axes.yaxis:
        axis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.25)
    axes.legend()
    # The same results then give the same file.
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "moorline"}):
        figure.savefig(path, metadata={"Date": None})
