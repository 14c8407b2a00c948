#!/usr/bin/env python3
"""Stands in for a gateway under the referee, and deploys it on its own CPUs: by the freeze, or by moves.

Usage: deploy.py freeze|moves SECONDS,SECONDS GATEWAY_CMD...

Each process has a network namespace behind one route. For moves the successor forms a cluster of two with the old
process. The route then gives it every packet, as if it had taken the sockets, and the old process evacuates.
"""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

SHARED, ROUTER, BRIDGE = "192.0.2.1", "192.0.2.2", "10.0.0.254"
DIES_WITH_US = ["setpriv", "--pdeathsig", "KILL"]
NO_FILTERS = "sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0"
ENTERS_WITHIN_S = 2.5

by_moves, times, command = sys.argv[1] == "moves", sys.argv[2].split(","), sys.argv[3:]
listen = command.index("--listen") + 1
port = command[listen].rpartition(":")[2]
command[listen] = f"0.0.0.0:{port}"
secret = Path(command[command.index("--secret-file") + 1])


def run(script: str, *within: str) -> None:
    subprocess.run([*within, "sh", "-ec", script], check=True)


def become_router() -> None:
    addresses = json.loads(subprocess.check_output(["ip", "-json", "address", "show", "to", SHARED]))
    device = next(each["ifname"] for each in addresses if each.get("ifname", "").startswith("gw"))
    run(
        f"{NO_FILTERS} net.ipv4.ip_forward=1 net.ipv4.conf.all.proxy_arp=1;"
        f"sysctl -qw net.ipv4.conf.{device}.rp_filter=0 net.ipv4.neigh.{device}.proxy_delay=0;"
        f"ip link add br0 address 02:00:00:00:00:fe type bridge; ip address add {BRIDGE}/24 dev br0;"
        f"ip link set br0 up; ip address flush dev {device}; ip route add default via {ROUTER} dev {device} onlink"
    )


def namespace(number: int) -> list[str]:
    hold = [*DIES_WITH_US, "unshare", "--net", "sh", "-c", "echo && exec sleep infinity"]
    holder = subprocess.Popen(hold, stdout=subprocess.PIPE)
    assert holder.stdout
    holder.stdout.readline()
    inside = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    run(NO_FILTERS, *inside)
    run(f"ip link add v{number} type veth peer name eth0 netns {holder.pid}; ip link set v{number} master br0 up")
    run(
        f"ip link set lo up; ip address add {SHARED}/32 dev lo; ip address add 10.0.0.{number}/24 dev eth0;"
        f"ip link set eth0 up; ip route add default via {BRIDGE}; sysctl -qw net.ipv4.conf.all.arp_announce=2",
        *inside,
    )
    return inside


def start(number: int, inside: list[str], *more: str) -> subprocess.Popen[bytes]:
    flags = ["--state-dir", str(secret.with_name(f"state-{number}")), *more]
    flags += ["--cluster", "--id", str(number), "--gateways", str(secret.with_name("list"))] * by_moves
    return subprocess.Popen([*inside, *DIES_WITH_US, *command, *flags])


def write_list(*numbers: int) -> None:
    secret.with_name("list").write_text("".join(f"{number} 10.0.0.{number}:{port}\n" for number in numbers))


def main() -> None:
    began = time.monotonic()
    secret.chmod(0o600)
    become_router()
    write_list(1)
    inside = namespace(1)
    old = start(1, inside)
    run(f"ip route replace {SHARED}/32 via 10.0.0.1")
    for number, at in enumerate(map(float, times), 2):
        time.sleep(max(0, began + at - time.monotonic()))
        if by_moves:
            write_list(number - 1, number)
            new = start(number, namespace(number))
            old.send_signal(signal.SIGHUP)
            time.sleep(ENTERS_WITHIN_S)
            run(f"ip route replace {SHARED}/32 via 10.0.0.{number}")
            old.terminate()
            old.wait(90)
            write_list(number)
            new.send_signal(signal.SIGHUP)
        else:
            new = start(1, inside, "--take-over")
            old.wait(90)
        old = new
    old.wait(600)


if __name__ == "__main__":
    main()
