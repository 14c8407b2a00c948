"""Runs Moorline against six other QUIC stacks. Exits with 1 on any failure that is not a peer's listed limit."""

import argparse
import os
import shutil
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import product
from pathlib import Path

from .cases import CASES
from .cell import Cell, play
from .certificates import write_certificates
from .matrix import PEERS, page, tally
from .relay import Side

# Most of a cell's time is waiting.
CELLS_PER_CORE = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("testbed/interop/run", description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help="%(choices)s")
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=PEERS, metavar="PEER", help="%(choices)s")
    parser.add_argument("--roles", nargs="+", choices=list(map(str, Side)), default=list(Side), help="the peer's")
    parser.add_argument("--subject", choices=["moorline", "quinn"], default="moorline", help="the stack under test")
    parser.add_argument("--jobs", type=int, default=CELLS_PER_CORE * len(os.sched_getaffinity(0)), help="cells at once")
    parser.add_argument("--port", type=int, default=25_000, help="the first of the servers' ports, one for each cell")
    parser.add_argument("--write-docs", action="store_true", help="write the matrix to testbed/interop/RESULTS.md")
    options = parser.parse_args()
    whole = options.cases == list(CASES) and options.peers == PEERS and options.roles == list(Side)
    if options.write_docs and not (whole and options.subject == "moorline"):
        parser.error("--write-docs needs the whole matrix for Moorline")
    if options.subject == "quinn":
        # The quinn peer has no preference among ciphers.
        options.cases = [case for case in options.cases if case != "chacha20"]
    return options


def main() -> None:
    options, started = parse_options(), time.monotonic()
    logs = options.build / "logs"
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir()
    write_certificates(logs)
    cells = [Cell(case, peer, Side(role)) for case, peer, role in product(options.cases, options.peers, options.roles)]
    outcomes = {}
    with ProcessPoolExecutor(options.jobs) as pool:
        playing = {
            pool.submit(play, cell, port, options.subject, options.build, logs): cell
            for port, cell in enumerate(cells, options.port)
        }
        for done in as_completed(playing):
            cell = playing[done]
            outcome = outcomes[cell] = done.result()
            excuse = outcome.limit and f"limit: {outcome.limit.peer} {outcome.limit.reason}"
            verdict = f"FAIL: {outcome.failure}" if outcome.failure else excuse or "pass"
            print(f"{cell!s:<38} {outcome.seconds:4.1f} s  {verdict}", flush=True)
    print(f"{tally(outcomes)} It took {time.monotonic() - started:.0f} s.")
    if options.write_docs:
        (Path(__file__).parents[3] / "testbed/interop/RESULTS.md").write_text(page(outcomes))
    if failed := [str(cell) for cell, outcome in outcomes.items() if outcome.failure]:
        sys.exit(f"Failed: {' '.join(failed)}\nTheir logs and decrypted packets are in {logs}")


if __name__ == "__main__":
    main()
