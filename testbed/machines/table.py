#!/usr/bin/env python3
"""Prints where a cluster's time went, from the folders that `share.py` wrote on its machines."""

import json
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

Machine = dict[str, Any]


def read(folder: Path) -> Machine:
    machine: Machine = json.loads((folder / "record.json").read_text()) | {"name": str(folder)}
    if (folder / "phones.json").exists() and (folder / "phones.json").stat().st_size:
        machine["phones"] = json.loads((folder / "phones.json").read_text())
    if machine["samples"] and (span := machine["samples"][-1]["time"] - machine["samples"][0]["time"]):
        first, last = machine["samples"]
        machine["rate"] = {name: (value - first.get(name, 0)) / span for name, value in last.items()}
    return machine


def of_workers(part: str) -> Callable[[Machine], float]:
    return lambda it: 100 * it["rate"][f"workers.{part}"] / it["workers"]


def of_machine(name: str) -> Callable[[Machine], float]:
    return lambda it: 100 * it["rate"][name] / it["cores"]


def delay(kind: str, point: str) -> Callable[[Machine], float]:
    return lambda it: it["phones"]["delay_ms"][kind][point]


def cost(it: Machine) -> float:
    used = sum(it["rate"][f"{kind}.{part}"] for kind in ("workers", "others") for part in ("user", "kernel"))
    return float(1e6 * used / it["phones"]["delivered_per_s"])


ROWS: dict[str, Callable[[Machine], float]] = {
    "The cluster has formed, s": lambda it: it["formed_s"],
    "All phones are in, s": lambda it: it["phones"]["ramp_s"],
    "All that was owed has come, s after the end": lambda it: it["phones"]["drain_s"],
    "Echo p50, ms": delay("echo", "p50"),
    "Echo p99, ms": delay("echo", "p99"),
    "Room p50, ms": delay("room", "p50"),
    "Room p99, ms": delay("room", "p99"),
    "Workers compute, %": of_workers("user"),
    "Workers are in the kernel, %": of_workers("kernel"),
    "Workers wait for a core, %": of_workers("queued"),
    "Workers sleep, %": lambda it: 100 - sum(of_workers(part)(it) for part in ("user", "kernel", "queued")),
    "The gateway's other threads, cores": lambda it: it["rate"]["others.user"] + it["rate"]["others.kernel"],
    "The phones, cores": lambda it: it["rate"]["phones.user"] + it["rate"]["phones.kernel"],
    "The phones' own lag p99, ms": lambda it: it["phones"]["generator"]["send_lag_ms"]["p99"],
    "The machine idles, %": of_machine("machine.idle"),
    "The machine waits for its disk, %": of_machine("machine.disk"),
    "The machine's host takes, %": of_machine("machine.stolen"),
    "Messages delivered, 1,000/s": lambda it: it["phones"]["delivered_per_s"] / 1000,
    "Datagrams to phones, 1,000/s": lambda it: it["phones"]["packets_from_gateway_per_s"] / 1000,
    "Datagrams from phones, 1,000/s": lambda it: it["phones"]["packets_to_gateway_per_s"] / 1000,
    "Datagrams from siblings, 1,000/s": lambda it: (
        (it["rate"]["datagrams_received_total"] - it["phones"]["packets_to_gateway_per_s"]) / 1000
    ),
    "Gateway CPU for a delivered message, µs": cost,
}


def main() -> None:
    machines = [read(Path(folder)) for folder in sys.argv[1:]]
    played = [it for it in machines if "phones" in it and "rate" in it]
    print(
        f"{len(played)} of {len(machines)} machines finished, {sum('formed_s' in it for it in machines)} formed in time."
    )
    for name in (
        "phones",
        "fewest_in_service",
        "wrong",
        "stalled",
        "hung",
        "unexpected_closes",
        "unexpected_stream_resets",
    ):
        print(f"{name}: {sum(it['phones'][name] for it in played)}", end="; ")
    print("\n\n| | half of the machines | 90% | the last |\n|---|---|---|---|")
    for title, value_of in ROWS.items():
        values = sorted(value_of(it) for it in played if "formed_s" in it or "formed" not in title)
        if values:
            print(f"| {title} |", *(f"{values[int((len(values) - 1) * at)]:.1f} |" for at in (0.5, 0.9, 1)))
    print("\nProcessors (family, model):", dict(Counter(str(it["cpu"]) for it in machines)))
    for it in sorted(played, key=delay("room", "p99"))[-4:]:
        print(it["name"], it["cpu"], *(f"{title}: {value(it):.1f};" for title, value in list(ROWS.items())[4:]))


main()
