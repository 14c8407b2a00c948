"""Prints what one phone of a run saw, among the faults and the gateways that carried it."""

import argparse
import json
from ipaddress import IPv4Address
from pathlib import Path

from devices import PHONES_MAX

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("run", type=Path, help="such as target/cluster-faults/kills")
parser.add_argument("phone", type=int)
flags = parser.parse_args()

faults = [line.split(" ", 1) for line in (flags.run / "faults.log").read_text().splitlines()]
events = [(int(at), f"== {what}") for at, what in faults]
began = events[0][0]
for it in json.loads((flags.run / "sightings.json").read_text()):
    flow = it["flow"]
    if flow["gateway"] and int(IPv4Address(flow["address"])) % PHONES_MAX == flags.phone:
        verb, until = "answers" if flow["is_answer"] else "gets", (it["until"] - began) / 1e6
        events.append((it["from"], f"    gateway {flow['gateway']} {verb} {flow['address']} until {until:.3f}"))
for connection in json.loads((flags.run / "record.json").read_text()):
    if connection["phone"] != flags.phone:
        continue
    events += [(connection["dialled"], "dials"), (connection["ended"], f"ends: {connection['end']}")]
    events += [(at, f"goes by {way}") for way, at in connection["ways"]]
    for it in (it for it in connection["streams"] if it["kind"] != "Request"):
        moments = [(it[key], key) for key in ("opened", "greeted", "finished") if it[key]]
        moments += [(it[key][1], f"{key}: {it[key][0]}") for key in ("stopped", "end") if it[key]]
        moments += [(at, "last got") for _, at in it["got"][-1:]]
        events += [(at, f"stream {it['id']}, {it['kind']}: {what}") for at, what in moments]
for at, what in sorted(events):
    print(f"{(at - began) / 1e6:7.3f} {what}")
