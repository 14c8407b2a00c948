#!/usr/bin/env python3
"""Plays one machine's share of a cluster's load, and records where its time goes. `table.py` sums the records up.

Run it on every machine with the same --begin, in a folder with cert.pem, key.pem and keyring. The machine's phones dial its
own gateway over loopback, so only the gateways' links cross the network. Flags after `--` go to the gateway.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

METRICS = "127.0.0.1:9100"
TICK = os.sysconf("SC_CLK_TCK")


def metrics() -> Counter[str]:
    totals: Counter[str] = Counter()
    try:
        page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{METRICS}/metrics", timeout=5)
        for name, value in re.findall(r"^moorline_(\S+) (\d+)$", page.read().decode(), re.MULTILINE):
            totals[re.sub(r',?worker="\d+",?', "", name).removesuffix("{}")] += int(value)
    except OSError:
        pass
    return totals


def sample(gateway: int, phones: int) -> dict[str, float]:
    """Seconds that each kind of thread has run or waited for a core, the machine's own, and the gateway's counters."""
    found: dict[str, float] = {"time": time.time(), **metrics()}
    for process in gateway, phones:
        for thread in Path(f"/proc/{process}/task").iterdir():
            try:
                name, _, fields = (thread / "stat").read_text().partition("(")[2].rpartition(") ")
                waited = int((thread / "schedstat").read_text().split()[1])
            except OSError:
                continue
            kind = "phones" if process == phones else "workers" if re.fullmatch(r"moorline-\d+", name) else "others"
            user, kernel = (int(ticks) / TICK for ticks in fields.split()[11:13])
            for part, seconds in ("user", user), ("kernel", kernel), ("queued", waited / 1e9):
                found[f"{kind}.{part}"] = found.get(f"{kind}.{part}", 0) + seconds
    machine = [int(ticks) / TICK for ticks in Path("/proc/stat").read_text().split()[1:9]]
    return found | {"machine.idle": machine[3], "machine.disk": machine[4], "machine.stolen": machine[7]}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moorline")
    parser.add_argument("workload")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the record")
    parser.add_argument("--begin", type=float, required=True, help="the Unix time at which every gateway starts")
    parser.add_argument("--members", type=int, required=True, help="how many gateways the cluster has, or 0 for none")
    parser.add_argument("--found", metavar="HOST:PORT", help="on one machine: found the cluster there")
    parser.add_argument("--init-flags", default="", help="for `moorline cluster init`")
    parser.add_argument("--form-s", type=float, default=25, help="the phones start this long after --begin")
    parser.add_argument("--end-s", type=float, default=130, help="the gateway is killed this long after --begin")
    parser.add_argument("--phones", type=int, default=50_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--threads", type=int, default=3, help="for the phones")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    options.out.mkdir(parents=True)
    end = options.begin + options.end_s
    model = re.search(r"cpu family\s*: (\d+)\nmodel\s*: (\d+)", Path("/proc/cpuinfo").read_text())
    record: dict[str, object] = {"workers": options.workers, "cores": os.cpu_count(), "cpu": model and model.groups()}
    samples: list[dict[str, float]] = []

    sleep_until(options.begin)
    flags = f"gateway --listen 0.0.0.0:4433 --secret-file keyring --metrics {METRICS} --workers {options.workers}"
    command = [options.moorline, *flags.split(), *sys.argv[split + 1 :]]
    children = [subprocess.Popen(command, stderr=(options.out / "gateway.log").open("w"))]
    try:
        if options.found:
            time.sleep(1)
            subprocess.run(
                [
                    options.moorline,
                    "cluster",
                    "init",
                    options.found,
                    "--secret-file",
                    "keyring",
                    *options.init_flags.split(),
                ],
                check=True,
                timeout=20,
            )
        while time.time() < options.begin + options.form_s and "formed_s" not in record:
            if (now := metrics()) and now["cluster_members"] >= options.members:
                record["formed_s"] = time.time() - options.begin
            time.sleep(0.1)
        sleep_until(options.begin + options.form_s)
        flags = f"--connect 127.0.0.1:4433 --phones {options.phones} --duration {options.seconds}"
        flags += f" --threads {options.threads} --json {options.out}/phones.json" + " --cluster" * bool(options.members)
        log = (options.out / "phones.log").open("w")
        command = [options.moorline, "phones", options.workload, *flags.split()]
        children.append(subprocess.Popen(command, stdout=log, stderr=log))
        while time.time() < end and all(child.poll() is None for child in children):
            if "in service after" in (options.out / "phones.log").read_text() and len(samples) < options.seconds:
                samples.append(sample(children[0].pid, children[1].pid))
            time.sleep(1)
        sleep_until(end)
    finally:
        for child in children:
            child.kill()
            child.wait()
        (options.out / "record.json").write_text(json.dumps(record | {"samples": samples[:1] + samples[-1:]}))


main()
