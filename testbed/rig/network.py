"""A fleet's network, in namespaces that vanish with this process.

    phones 10.1.0.0/16 -- balancer (this process) -- gateway N at 10.2.N.2

The balancer is the kernel's ECMP, hashing source and destination address over the gateways.
"""

import contextlib
import itertools
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

FLEET_IP = "10.9.9.9"
PHONE_RANGE = "10.1.0.0/16"
PORT = 4433
METRICS_PORT = 9100
PHONES = "phones"
ISOLATED_MARK = "MOORLINE_LAB_ISOLATED"
TABLE_NUMBERS = itertools.count()


def isolate() -> None:
    """Restarts this program in a network of its own, so that it cannot touch the host's."""
    if ISOLATED_MARK not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, ISOLATED_MARK: "1"})
    Path("/run/netns").mkdir(exist_ok=True)
    shell("mount -t tmpfs none /run/netns")


def shell(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def inside(namespace: str) -> list[str]:
    return ["ip", "netns", "exec", namespace]


def own_ip(number: int) -> str:
    return f"10.2.{number}.2"


def attach(namespace: str, subnet: str) -> None:
    shell(
        f"ip netns add {namespace}",
        f"ip link add {namespace} type veth peer name eth0 netns {namespace}",
        f"ip address add {subnet}.1/24 dev {namespace}",
        f"ip link set {namespace} up",
        f"ip -n {namespace} address add {subnet}.2/24 dev eth0",
        f"ip -n {namespace} link set eth0 up",
        f"ip -n {namespace} link set lo up",
        f"ip -n {namespace} route add default via {subnet}.1",
    )


def build(numbers: list[int]) -> None:
    shell(
        "ip link set lo up",
        "sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0",
    )
    attach(PHONES, "10.0.0")
    shell(f"ip -n {PHONES} route add local {PHONE_RANGE} dev lo", f"ip route add {PHONE_RANGE} via 10.0.0.2")
    for number in numbers:
        attach(f"gateway{number}", f"10.2.{number}")
        shell(f"ip -n gateway{number} address add {FLEET_IP}/32 dev lo")


def balance_over(numbers: list[int]) -> None:
    """Plain ECMP: any change of members also rehashes many phones of the gateways that stay."""
    hops = " ".join(f"nexthop via {own_ip(number)}" for number in numbers)
    shell(f"ip route replace {FLEET_IP}/32 {hops}")


@contextlib.contextmanager
def dropping(*matches: str) -> Iterator[None]:
    """The balancer, through which all packets pass, drops those that match."""
    table, rules = f"table ip drop{next(TABLE_NUMBERS)}", "".join(f"{match} drop; " for match in matches)
    subprocess.run(["nft", f"{table} {{ chain pass {{ type filter hook forward priority 0; {rules}}}; }}"], check=True)
    try:
        yield
    finally:
        shell(f"nft delete {table}")


def between(one: Sequence[int], other: Sequence[int], one_way: bool = False) -> list[str]:
    """What matches the packets between these gateways."""
    near, far = (f"{{ {', '.join(map(own_ip, side))} }}" for side in (one, other))
    return [f"ip saddr {near} ip daddr {far}", f"ip saddr {far} ip daddr {near}"][: 1 if one_way else 2]


def rewrite_to(numbers: list[int]) -> None:
    """A NAT in place of ECMP, as a Kubernetes Service is. Flows keep their gateways. With no numbers, it ends."""
    targets = ", ".join(f"{index} : {own_ip(number)}" for index, number in enumerate(numbers))
    rule = f"ip daddr {FLEET_IP} dnat to numgen random mod {len(numbers)} map {{ {targets} }};" if numbers else ""
    table = f"table ip service {{ chain balance {{ type nat hook prerouting priority dstnat; {rule} }}; }}"
    subprocess.run(["nft", f"add table ip service; flush table ip service; {table}"], check=True)
