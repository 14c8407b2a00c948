"""Records phones while a cluster's gateways fail, and checks the record against the promises.

testbed/cluster/run builds what it needs, and plays everything. README.md says where the rules are.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import devices
import scenarios
from lab import FERRY_PORT, Lab
from rig import network
from rig.processes import wait_until

CHURN = "--rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 100"
NEVER = ["panics_total", "audit_repairs_total"]
LEFT_OVER = ["connections", "cluster_groups", "cluster_unconfirmed_bytes"]
SHOWN = ["moves_adopted", "moves_refused", "moves_lost", "moves_unsettled", "messages_lost"]


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"by default all: {', '.join(scenarios.ALL)}")
    parser.add_argument("--programs", type=Path, default="target/quick", help="has moorline and cluster-check")
    parser.add_argument("--out", type=Path, default="target/cluster-faults", help="gets the records and logs")
    parser.add_argument("--handles", action="store_true", help="use the gateway on the async handles, with a store")
    parser.add_argument("--devices", default=devices.ALL, help="what the phones are, by default %(default)s")
    parser.add_argument("--gateways", type=int, default=5, help="at least 5")
    parser.add_argument("--rooms", type=int, default=100, help="of 6 phones each")
    parser.add_argument("--floods", type=int, default=6, help="further rooms, with a publisher that is held back")
    parser.add_argument("--hall", type=int, default=200, help="listeners in one further room")
    parser.add_argument("--plant-lies", action="store_true", help="also check that each rule can fail")
    parser.add_argument("--store-ms", type=int, default=5, help="the most that the store usually takes, each way")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="draws the victims and the pauses")
    parser.add_argument("--list", action="store_true", help="only print the scenarios")
    flags = parser.parse_args()
    known = [name for name in scenarios.ALL if not (flags.handles and name in scenarios.WITH_PREVIOUS)]
    if unknown := set(flags.scenarios) - set(known):
        parser.error(f"no such scenario for this server: {', '.join(unknown)}")
    flags.scenarios = flags.scenarios or known
    return flags


def play(name: str, flags: argparse.Namespace, numbers: list[int]) -> bool:
    moorline, check = (flags.programs.resolve() / program for program in ("moorline", "cluster-check"))
    handlers = [str(moorline), *f"gateway --webtransport --any-origin --no-pin {CHURN}".split()]
    handles = [str(check), *f"gateway --store store.json --store-ms {flags.store_ms} {CHURN}".split()]
    numbers = numbers[:1] if name in scenarios.ALONE else numbers
    directory = flags.out.resolve() / (name + "-handles" * flags.handles)
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    print(f"{directory.name}, with --seed {flags.seed}", flush=True)
    random.seed(f"{name} {flags.seed}")
    with Lab(moorline, handles if flags.handles else handlers, numbers, directory) as lab:
        lab.start(*numbers)
        watch = lab.spawn(None, [str(check), "watch", "sightings.json"], "watch.log")
        words = (
            f"phones --connect {network.FLEET_IP}:{network.PORT} --sources {network.PHONE_RANGE.split('/')[0]} "
            f"--ca cert.pem --rooms {flags.rooms} --floods {flags.floods} --hall {flags.hall} --record record.json "
            f"--devices {flags.devices} --ferry-port {FERRY_PORT} {devices.phones_flags()}"
        )
        phones = lab.spawn(network.PHONES, [str(check), *words.split(), *["--requests"] * flags.handles], "phones.log")
        if "chromium" in flags.devices:
            devices.start_browser(lab)
        wait_until("the phones are in", lambda: lab.totals()["connections"] >= 5 * flags.rooms + flags.hall)
        time.sleep(2)
        with devices.bad_weather(lab):
            scenarios.ALL[name](lab, random.sample(numbers, len(numbers)))
        time.sleep(3)
        lab.note("the phones leave")
        phones.communicate(timeout=180)
        watch.communicate(timeout=60)
        for line in (directory / "phones.log").read_text().splitlines()[-1:]:
            print(f"  {line}")
        (directory / "faults.json").write_text(json.dumps({"harms": lab.harms}))
        totals = lab.totals()
        (directory / "metrics.json").write_text(json.dumps(totals, indent=0))
        print("  in the gateways that are left:", {it: totals[f"cluster_{it}_total"] for it in SHOWN}, flush=True)
        if unknown := {*NEVER, *LEFT_OVER} - totals.keys():
            sys.exit(f"the gateways have no such metrics: {unknown}")
        lab.await_all()
        try:
            wait_until("the gateways are empty", lambda: not set(+lab.totals()) & set(LEFT_OVER))
        except TimeoutError as error:
            print(f"  {error}")
        if wrong := {it: count for it, count in (+lab.totals()).items() if it in NEVER + LEFT_OVER}:
            print("  BROKEN:", wrong, flush=True)
        # Only now has every connection ended in the gateways too, and the store all its rows.
        judge = [check, "judge", "record.json", "faults.json", "sightings.json", *["--plant-lies"] * flags.plant_lies]
        judge += ["--store", "store.json"] * flags.handles
        is_kept = subprocess.run(judge, check=False, cwd=directory, timeout=600).returncode == 0
    if wrong or not is_kept:
        # The next run would remove it.
        print(f"  kept in {directory.rename(f'{directory}-failed-{time.time_ns()}')}")
    return is_kept and not wrong


def main() -> None:
    flags = parse_flags()
    if flags.list:
        print(*flags.scenarios)
        return
    network.isolate()
    numbers = list(range(1, flags.gateways + 1))
    network.build(numbers)
    devices.build()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if failed := [name for name in flags.scenarios if not play(name, flags, numbers)]:
        sys.exit(f"failed: {', '.join(failed)}")


if __name__ == "__main__":
    main()
