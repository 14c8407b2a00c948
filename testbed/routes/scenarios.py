"""Each fails if a connection ends, a byte is wrong, a phone does not reach the right route, or its gap is too long."""

import asyncio
import json
import math
import random
import signal
import statistics
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from links import GATEWAY_V4, Link
from stage import CELLULAR, NAME, PORT, TICK_S, WIFI, Stage, until

NETWORKS = "--networks wifi,cell"
WATCH = "--watch 65ms"
TCP = f"--tcp-port {PORT}"
DEAD = replace(WIFI, drops=("up", "down"))
OPEN = Link(rtt_ms=40)
BLOCKED = replace(OPEN, drops=("udp",))
# The gaps of docs/phones.md. Those that it calls "about" get a tenth more.
WATCHED_MS = 65 + 2 * CELLULAR.rtt_ms
TO_TCP_MS = 660
UNWATCHED_MS = 880
WORKLOAD = """phones = 20
    duration_s = 12
    [[population]]
    name = "in-match"
    share = 1.0
    streams = [
      { kind = "room", hz = 20, bytes = [40, 160], room_size = [2, 4] },
      { kind = "echo", hz = 2, bytes = [32, 512] },
      { kind = "download", bytes = [20000, 200000], every_s = 4 },
    ]
    """


def spread(times_ms: list[float]) -> str:
    median, p99, worst = (sorted(times_ms)[math.ceil(share * len(times_ms)) - 1] for share in (0.5, 0.99, 1))
    return f"median {median:.0f}, p99 {p99:.0f} and worst {worst:.0f} ms of {len(times_ms)}"


def by_udp_on(network: str) -> str:
    link = json.loads(subprocess.check_output(["ip", "-netns", "phone", "-json", "link", "show", network]))
    return f"by UDP on interface {link[0]['ifindex']}"


async def lag_ms_in(seconds: float) -> float:
    """Waits that long. Returns the time for which the machine did not run us, which is no fault of the phones'."""
    lag_s, end = 0.0, time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        await asyncio.sleep(0.005)
        lag_s += max(0, time.monotonic() - began - 0.01)
    return 1000 * lag_s


async def fail(
    stage: Stage, count: int, flags: str, fault: Link, refuge: str, gap_ms: float, host: str = GATEWAY_V4
) -> None:
    """Gives Wi-Fi a fault in mid-match, and then mends it. Larger counts are played 20 at a time."""
    down: list[float] = []
    up: list[float] = []
    lag_ms = 0.0
    while len(down) < count:
        async with stage.matches(min(20, count - len(down)), flags, host) as matches:
            since = time.monotonic()
            stage.links.set(wifi=fault)
            lag_ms = max(lag_ms, await lag_ms_in(1))
            await matches.play(0)
            await matches.await_route(refuge)
            down += [phone.gap_ms(since) for phone in matches.phones]
            up += [observer.gap_ms(since) for observer in matches.observers]
            stage.links.set(wifi=replace(fault, drops=()))
            if len(down) == count:
                await matches.await_route(by_udp_on("wifi"))
                await matches.play(0)
    print(f"The gap down: {spread(down)}. Up: {spread(up)}. This process was held up for {lag_ms:.0f} ms.")
    # A gap is measured between ticks, so it may begin one tick before the fault, and end one after the cure.
    limit_ms = gap_ms + 2 * 1000 * TICK_S + lag_ms
    if max(map(statistics.median, (down, up))) > limit_ms:
        raise ValueError(f"the median gap is over {limit_ms:.0f} ms")


async def dead_wifi(stage: Stage, count: int) -> None:
    await fail(stage, count, f"{NETWORKS} {WATCH} {TCP}", DEAD, by_udp_on("cell"), WATCHED_MS)


async def dead_wifi_unwatched(stage: Stage, count: int) -> None:
    await fail(stage, count, NETWORKS, DEAD, by_udp_on("cell"), UNWATCHED_MS)


async def dead_way_up(stage: Stage, count: int) -> None:
    await fail(stage, count, f"{NETWORKS} {WATCH}", replace(WIFI, drops=("up",)), by_udp_on("cell"), WATCHED_MS)


async def other_ip_version(stage: Stage, count: int) -> None:
    stage.links.set(cell=replace(CELLULAR, drops=("ipv6",)))
    refuge = f"{GATEWAY_V4}:{PORT} {by_udp_on('cell')}"
    # The server validates a path from another of its addresses first.
    await fail(stage, count, f"{NETWORKS} {WATCH}", DEAD, refuge, WATCHED_MS + CELLULAR.rtt_ms, NAME)


async def blocked_later(stage: Stage, count: int) -> None:
    stage.links.set(wifi=OPEN)
    for watch, gap_ms in ((WATCH, TO_TCP_MS), ("", UNWATCHED_MS)):
        await fail(stage, count, f"--networks wifi {TCP} {watch}", BLOCKED, "by TCP", gap_ms)


async def blocked(stage: Stage, count: int) -> None:
    stage.links.set(wifi=BLOCKED)
    for host in (GATEWAY_V4, NAME):
        async with stage.matches(count, TCP, host) as matches:
            waits = [1000 * (phone.joined_at - phone.started_at) for phone in matches.phones if phone.joined_at]
        print(f"From the start of a process that dials {host} to its room's welcome: {spread(waits)}.")


async def false_alarms(stage: Stage, count: int) -> None:
    async with stage.matches(count, f"{NETWORKS} {WATCH} {TCP}") as matches:
        for stall_s in (0.1, 0.3, 0.3, 1, 3):
            await asyncio.sleep(2.5 + random.random())
            stage.gateway.send_signal(signal.SIGSTOP)
            await asyncio.sleep(stall_s)
            stage.gateway.send_signal(signal.SIGCONT)
        await matches.play(0)
        print(f"Moves in 5 stalls of the gateway: {(moves := matches.moves())}.")
        stage.links.set(wifi=replace(WIFI, loss=0.05))
        await asyncio.sleep(60)
        print(f"Moves in {count} phone-minutes at 5% loss: {matches.moves() - moves}.")
        if matches.moves():
            raise ValueError("a phone left a route that worked")


async def idle(stage: Stage, _count: int) -> None:
    before = stage.links.set()["cell"]
    phone, _ = await stage.start("phone", f"connect {GATEWAY_V4}:{PORT} --pin cert.pem {NETWORKS} {TCP}")
    await asyncio.sleep(25)
    if (await phone.communicate(b"Ehello"))[0] != b"hello":
        raise ValueError("no echo")
    if sent := stage.links.set()["cell"] - before:
        raise ValueError(f"an idle phone sent {sent} bytes by cellular in 25 s")


async def crowd(stage: Stage, _count: int) -> None:
    """`moorline phones` checks the promises while Wi-Fi dies, and then while the cellular network blocks UDP."""
    Path("workload.toml").write_text(WORKLOAD)
    arguments = f"phones workload.toml --connect {GATEWAY_V4}:{PORT} --threads 2 {NETWORKS} {WATCH} {TCP}"
    phones, log = await stage.start("phone", arguments)
    await until(lambda: "in service after" in log.read_text(), "the phones")
    for change in ({"wifi": DEAD}, {"cell": BLOCKED}, {"wifi": WIFI}):
        await asyncio.sleep(2.5)
        stage.links.set(**change)
    result = json.loads((await phones.communicate())[0].splitlines()[-1])
    print({key: result[key] for key in ("broken", "expected_ends", "activity", "longest_wait_ms")})
    if result["broken"] or result["expected_ends"] or result["activity"]["route_changes"] < result["phones"]:
        raise ValueError("a promise is broken, or phones did not move")


ALL = [dead_wifi, dead_wifi_unwatched, dead_way_up, other_ip_version, blocked, blocked_later, idle, false_alarms, crowd]
