"""What the phones' devices need: two more networks that keep failing, a NAT, and a browser."""

import contextlib
import itertools
import json
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from ipaddress import IPv4Address, IPv4Network
from pathlib import Path
from urllib.parse import urlencode

from lab import Lab
from rig import network
from rig.network import FLEET_IP, PHONE_RANGE, PHONES
from rig.processes import wait_until

ALL = "udp,session,tcp,two-networks,quinn,chromium"
# The phones' addresses on each are 10.N.0.0/16.
NETWORKS = {"wifi": 4, "cell": 5}
# As in check/src/wire.rs, the low bits of an address or an alias are its phone's number.
PHONES_MAX = 1 << 11
ALIASES = IPv4Network("10.8.0.0/16")
PAGE = "127.0.0.1:8000"
# What is dropped, in turn. Each failure is followed by a time in which all works.
WEATHER = [
    ["iifname wifi", "oifname wifi"],
    ["iifname { wifi, cell } meta l4proto udp"],
    ["oifname wifi"],
]
SPELL_S = 2.5
# Without the developer's mode, each session that a page dials waits longer than the last. Root gets no sandbox.
CHROMIUM = (
    "chromium --headless --no-sandbox --disable-gpu --no-first-run --no-proxy-server --disable-background-networking "
    "--disable-component-update --disable-sync --webtransport-developer-mode --user-data-dir=profile"
)


def build() -> None:
    """A phone that does not choose its address gets a random one for each flow, so the balancer spreads those too.

    It dials an alias of the fleet's address, from which the NAT takes its number.
    """
    ranges = {"10.0.0.2": PHONE_RANGE}
    for name, number in NETWORKS.items():
        near, far = f"10.3.{number}.1", f"10.3.{number}.2"
        ranges[far] = f"10.{number}.0.0/16"
        network.shell(
            f"ip link add {name} type veth peer name {name} netns {PHONES}",
            f"ip address add {near}/24 dev {name}",
            f"ip link set {name} up",
            f"ip route add {ranges[far]} via {far}",
            f"ip -n {PHONES} address add {far}/24 dev {name}",
            f"ip -n {PHONES} link set {name} up",
            f"ip -n {PHONES} route add default via {near} metric {number}",
            f"ip netns exec {PHONES} sysctl -qw net.ipv4.conf.{name}.rp_filter=2",
        )
    rules = ""
    for own, others in ranges.items():
        firsts = range(0, IPv4Network(others).num_addresses, PHONES_MAX)
        for index, first in enumerate(firsts):
            address = f"ip daddr & {IPv4Address(PHONES_MAX - 1)} | {IPv4Network(others)[first]}"
            rules += f"ip saddr {own} numgen random mod {len(firsts) - index} == 0 snat to {address}; "
    table = f"table ip carrier {{ chain out {{ type nat hook postrouting priority srcnat; {rules}}}; }}"
    subprocess.run([*network.inside(PHONES), "nft", table], check=True)
    rule = f"type nat hook prerouting priority dstnat; ip daddr {ALIASES} dnat to {FLEET_IP};"
    subprocess.run(["nft", f"table ip aliases {{ chain in {{ {rule} }}; }}"], check=True)


def phones_flags() -> str:
    links = json.loads(subprocess.check_output(["ip", "-json", "-n", PHONES, "link"]))
    indexes = (f"--{link['ifname']} {link['ifindex']}" for link in links if link["ifname"] in NETWORKS)
    return f"--page {PAGE} --aliases {ALIASES[0]} {' '.join(indexes)}"


def start_browser(lab: Lab) -> None:
    site = {"hash": lab.certificate_note.split()[-1], "orders": f"ws://{PAGE}"}
    page = Path(__file__).resolve().with_name("browser.html").as_uri()
    sockets = [*network.inside(PHONES), "ss", "-Ht", "dst", PAGE]

    def has_started() -> bool:
        browser = lab.spawn(PHONES, [*CHROMIUM.split(), f"{page}?{urlencode(site)}"], "browser.log")
        wait_until("the page has come", lambda: bool(subprocess.check_output(sockets)) or browser.poll() is not None)
        return browser.poll() is None

    # Chromium now and then crashes before it has loaded a page.
    if not any(has_started() for _ in range(3)):
        raise RuntimeError("the browser does not start: see browser.log")


@contextlib.contextmanager
def bad_weather(lab: Lab) -> Iterator[None]:
    """One route of a phone on two networks always works, so this excuses nothing."""
    over = threading.Event()

    def play() -> None:
        for matches in itertools.cycle(WEATHER):
            with lab.dropping(*matches):
                over.wait(SPELL_S)
            if over.wait(SPELL_S):
                return

    with ThreadPoolExecutor() as pool:
        playing = pool.submit(play)
        try:
            yield
        finally:
            over.set()
        playing.result()
