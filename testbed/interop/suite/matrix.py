"""Writes testbed/interop/RESULTS.md."""

import subprocess
import tomllib
from importlib.metadata import version
from pathlib import Path

from .cases import CASES
from .cell import Cell, Outcome
from .limits import LIMITS
from .relay import Side

PEERS = ["quinn", "s2n-quic", "quiche", "MsQuic", "aioquic", "quic-go"]

INTRODUCTION = """# Interoperability

Moorline against six other QUIC stacks, as client and as server, over UDP on loopback. This page is written by:

    testbed/interop/run --write-docs

A relay between the two ends impairs the path and records it. The record is then decrypted, and a cell passes only if
it shows that the case really happened, every byte came back intact, neither end sent a transport error, and Moorline
counted no panic and no audit repair. [interop/README.md](README.md) says how to run a part or add a stack.
"""

CASES_INTRODUCTION = """## The cases

Each passes with every peer in both roles, but for its exceptions. The round trip is 10 ms unless the case changes it,
and the MTU is 1,500 bytes.
"""

QUINN_UPLOADS = """## Uploads from quinn

Have the server answer an upload whose outcome matters. quinn's `stopped()` reports no stop if the task that awaits it
runs a round trip or more after the stop arrives, because quinn has freed the finished stream by then. It does the same
against a quinn server.
"""


def versions() -> dict[str, str]:
    lock = tomllib.loads((Path(__file__).parents[2] / "Cargo.lock").read_text())
    crates = {package["name"]: package["version"] for package in lock["package"]}
    query = ["dpkg-query", "--show", "--showformat=${Version}", "golang-github-lucas-clemente-quic-go-dev"]
    found = {peer: f"{crates[peer.lower()]} (crates.io)" for peer in PEERS if peer.lower() in crates}
    found["aioquic"] = f"{version('aioquic')} (PyPI)"
    found["quic-go"] = f"{subprocess.check_output(query, text=True)} (Debian)"
    return found


def table(header: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows])


def tally(outcomes: dict[Cell, Outcome]) -> str:
    failed = sum(outcome.failure is not None for outcome in outcomes.values())
    limited = sum(outcome.limit is not None for outcome in outcomes.values())
    passed = len(outcomes) - failed - limited
    return f"Of {len(outcomes)} cells, {passed} pass, {limited} meet a peer's limit, and {failed} fail."


def page(outcomes: dict[Cell, Outcome]) -> str:
    met = [limit for limit in LIMITS if any(outcome.limit == limit for outcome in outcomes.values())]

    def exceptions(case: str) -> str:
        found = []
        for role in Side:
            for peer in PEERS:
                outcome = outcomes[Cell(case, peer, role)]
                if outcome.limit:
                    found.append(f"{peer} {role} ({met.index(outcome.limit) + 1})")
                elif outcome.failure:
                    found.append(f"{peer} {role} **FAILS**")
        return ", ".join(found) or "none"

    rows = [[name, case.summary, exceptions(name)] for name, case in CASES.items()]
    notes = (f"{number}. {limit.peer} {limit.reason}.\n" for number, limit in enumerate(met, 1))
    parts = [INTRODUCTION, tally(outcomes) + "\n", CASES_INTRODUCTION]
    parts += [table(["case", "what the record must show", "exceptions"], rows)]
    parts += ["## The peers' limits\n", "".join(notes), QUINN_UPLOADS]
    parts += ["## Versions\n", table(["stack", "version"], [list(item) for item in versions().items()])]
    return "\n".join(parts)
