"""Finds how many phones each stack's gateway serves within budget, and plots p99 delay against phones.

Each stack's runs, the bad ones too, are saved to STACK.json in the results folder. The table and p99.svg are made
from all the files there, so stacks can be measured one at a time.
"""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

from .build import PHONES, ROOT, STACKS, XDP, build, gateway_command
from .capacity import NoFigure, Run, Search, bisect, describe, play
from .plot import draw

# The load generator needs about two cores for each of the gateway's.
CORES_PER_WORKER = 3


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(text)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("testbed/bench/compare", description=__doc__)
    add = parser.add_argument
    add("--stacks", nargs="+", choices=STACKS, metavar="STACK", help="of %(choices)s")
    add(
        "--wire", action="store_true", help="over a virtual NIC, where AF_XDP works and all CPU time counts; needs root"
    )
    add("--guided", action="store_true", help="with profile-guided builds of every stack that is written in Rust")
    add("--delay-ms", type=float, help="the path's delay each way, in place of the workload's")
    add("--no-ack-frequency", action="store_true", help="with phones that lack that extension")
    add("--quick", action="store_true", help="one 5 s run a load, to within 30%%; not two of three 20 s runs, to 8%%")
    add("--workload", type=Path, default=ROOT / "workloads/harbor.toml", help="default: workloads/harbor.toml")
    add("--workers", type=positive, default=4, help="the gateway's threads and cores (default: %(default)s)")
    add("--low", type=positive, help="the search's lower bound (default: 2,000 phones a worker)")
    add("--high", type=positive, help="its upper bound (default: 60,000 phones a worker)")
    add("--also", type=positive, nargs="+", default=[], metavar="PHONES", help="more loads to play once, for the plot")
    add("--duration", type=positive, help="measured seconds in each run")
    add("--port", type=positive, default=14_000, help="the gateway's port (default: %(default)s)")
    add("--generator", type=shlex.split, metavar="COMMAND", help="another program with the flags of `moorline phones`")
    add("--results", type=Path, default=ROOT / "target/comparison", help="the folder (default: target/comparison)")
    add("--built", action="store_true", help="with the gateways that an earlier run built")
    add("--plot-only", action="store_true", help="only make the table and plot from saved results")
    options = parser.parse_args()
    # s2n-quic's provider has no steering by connection ID.
    possible = [stack for stack in STACKS if options.wire or not stack.endswith(XDP)]
    possible = [stack for stack in possible if stack != f"s2n-quic{XDP}" or options.workers == 1]
    options.stacks = options.stacks or possible
    if not set(options.stacks) <= set(possible):
        parser.error("AF_XDP needs --wire, and s2n-quic's serves only --workers 1")
    options.low = options.low or 2_000 * options.workers
    options.high = options.high or 60_000 * options.workers
    options.duration = options.duration or (5 if options.quick else 20)
    cores = len(os.sched_getaffinity(0))
    if options.low >= options.high:
        parser.error("--low must be below --high")
    each = CORES_PER_WORKER + options.wire
    if not options.plot_only and cores < each * options.workers:
        parser.error(f"{cores} cores are too few for {options.workers} workers and their load: each needs {each}")
    return options


def measure(stack: str, gateway: list[str], options: argparse.Namespace) -> bool:
    """Saves the stack's results, and says whether its search came to an end."""
    gateway_cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-options.workers :]))
    program = options.generator or [str(PHONES), "phones"]
    variant = ["--no-ack-frequency"] * options.no_ack_frequency
    variant += [] if options.delay_ms is None else [f"--delay-ms={options.delay_ms}"]
    wire = [sys.executable, str(Path(__file__).with_name("wire.py"))] * options.wire
    generator = [
        *wire,
        *program,
        str(options.workload),
        *variant,
        f"--duration={options.duration}",
        f"--port={options.port}",
    ]
    generator += [f"--workers={options.workers}", f"--gateway-cpus={gateway_cpus}"]
    driver = " ".join([Path(program[0]).name, *program[1:], *variant])
    setup = f"{options.workload.name}, {options.workers} workers, {options.duration} s runs by {driver}"
    setup += ", on the wire" * options.wire + ", guided" * options.guided
    result: dict[str, Any] = {"setup": setup, "held": None, "failed": None, "runs": []}

    def play_at(phones: int) -> Run:
        run = play(generator, gateway, phones) | {"phones": phones}
        print(f"{stack:<12} {phones:>7} phones  {describe(run)}", flush=True)
        result["runs"].append(run)
        return run

    search = Search(options.low, options.high, *((1.3, 1) if options.quick else (1.08, 2)))
    try:
        for phones in options.also:
            play_at(phones)
        bisect(search, play_at, result)
    except NoFigure as reason:
        print(f"{stack}: {reason}", file=sys.stderr)
        return False
    finally:
        if result["runs"]:
            (options.results / f"{stack}.json").write_text(json.dumps(result) + "\n")
    return True


def cost_when_full(result: dict[str, Any]) -> float:
    """The median CPU time for a message, at the largest load that held."""
    runs = [run for run in result["runs"] if run["phones"] == result["held"] and run["valid"]]
    return float(statistics.median(run["gateway"]["us_per_delivered"] for run in runs))


def report(folder: Path) -> None:
    files = {stack: folder / f"{stack}.json" for stack in STACKS}
    results = {stack: json.loads(file.read_text()) for stack, file in files.items() if file.exists()}
    if not results:
        sys.exit(f"{folder} has no results")
    print(f"\n{'stack':<12} {'held':>8} {'failed':>8} {'us/message':>10}")
    held = {stack: (result["held"], cost_when_full(result)) for stack, result in results.items() if result["held"]}
    for stack, result in results.items():
        cost = f"{held[stack][1]:.1f}" if stack in held else "-"
        print(f"{stack:<12} {result['held'] or '-':>8} {result['failed'] or '-':>8} {cost:>10}  {result['setup']}")
    if peers := [figures for stack, figures in held.items() if not stack.startswith("Moorline")]:
        most, least = max(phones for phones, _ in peers), min(cost for _, cost in peers)
        for stack in [stack for stack in held if stack.startswith("Moorline")]:
            phones, ours = held[stack]
            print(
                f"{stack}: {phones / most:.1f} times the most phones of a peer, and 1/{least / ours:.1f} of the least CPU"
            )
    draw(results, folder / "p99.svg")
    print(f"The plot is {folder / 'p99.svg'}")


def main() -> None:
    options, finished = parse_options(), []
    if not options.plot_only:
        try:
            if not options.built:
                build(options.stacks, options.guided)
            options.results.mkdir(parents=True, exist_ok=True)
            finished = [measure(stack, gateway_command(stack, options.guided), options) for stack in options.stacks]
        except (OSError, subprocess.CalledProcessError) as error:
            sys.exit(str(error))
    report(options.results)
    sys.exit(not all(finished))


if __name__ == "__main__":
    main()
