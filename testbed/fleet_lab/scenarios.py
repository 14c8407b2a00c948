"""What is done to the fleet, and what must hold. Each function's docstring is its help text."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import pods
from fleet import Fleet, Gateway, Phones
from rig import network
from rig.processes import wait_until

HOUR_APART_S = (0, 3600, 0, 3600)
ACCEPT_GAP_MAX_MS = 2000
PHONE_FAULTS = ("wrong", "stalled", "hung", "unexpected_closes", "unexpected_stream_resets")


class Verdict:
    def __init__(self) -> None:
        self.failures = 0

    def check(self, holds: bool, claim: str) -> None:
        self.failures += not holds
        print(f"  {'ok    ' if holds else 'FAILED'} {claim}", flush=True)

    def equal(self, what: str, found: object, expected: object) -> None:
        self.check(found == expected, f"{what}: {found}" + ("" if found == expected else f", expected {expected}"))

    def note(self, figure: str) -> None:
        print(f"         {figure}", flush=True)

    def none_ended(self, gateways: list[Gateway]) -> None:
        ended = sum(gateway.connections_ended() for gateway in gateways)
        self.equal(f"connections that {len(gateways)} live gateways saw end", ended, 0)

    def unharmed(self, gateways: list[Gateway]) -> None:
        """These gateways have lost no connection and reset nobody's. Call it before the phones close."""
        self.none_ended(gateways)
        for name in ("stateless_resets_sent_total", "envelopes_dropped_total"):
            self.equal(f"{name} on {len(gateways)} gateways", sum(gateway.count(name) for gateway in gateways), 0)

    def finish(self, fleet: Fleet, phones: Phones, expected_ends: dict[str, int]) -> None:
        """`expected_ends` is how many connections must have ended, by cause. No other may have."""
        report: dict[str, Any] = phones.finish()
        faults = {fault: report[fault] for fault in PHONE_FAULTS if report[fault]}
        self.equal("faults that the phones saw", faults, {})
        self.equal("the phones' exit status", report["exit_status"], 0)
        # The phones do not judge this beside outages, but the balancer drops a dead gateway within a second.
        gap_ms = report["handshakes"]["longest_gap_ms"]
        self.check(gap_ms <= ACCEPT_GAP_MAX_MS, f"the longest time in which no dial succeeded: {gap_ms} ms")
        # A lost room is among these.
        ends = report["expected_ends"]
        ends = {cause.removesuffix("_after_outside_outage"): count for cause, count in ends.items()}
        self.equal("connections that the phones lost", ends, expected_ends)
        for name in ("audit_repairs_total", "panics_total"):
            self.equal(name, fleet.count(name), 0)
        self.note(f"delay in ms: {report['delay_ms']['all']}")
        for reason in report["invalid"]:
            self.note(f"which is not the gateways' alone: {reason}")


def measure_cost(fleet: Fleet, verdict: Verdict, preferred: bool, rebind_every_s: float) -> float:
    """Returns the share of the phones' datagrams that were forwarded."""
    fleet.start(flags="", preferred=preferred)
    phones = Phones(fleet, duration_s=32, rebind_every_s=rebind_every_s)
    names = ("datagrams_received_total", "datagrams_forwarded_total", "path_changes_total")

    def read() -> list[float]:
        return [time.monotonic(), sum(gateway.cpu_s() for gateway in fleet.gateways), *map(fleet.count, names)]

    # Long enough for nearly every phone to have changed address.
    time.sleep(20)
    before = read()
    time.sleep(10)
    seconds, cpu_s, received, forwarded, path_changes = (now - then for now, then in zip(read(), before, strict=True))
    from_phones = received - forwarded
    verdict.note(f"{from_phones / seconds:.0f} datagrams/s from phones, {path_changes / seconds:.0f} path changes/s")
    verdict.note(f"{cpu_s / seconds:.2f} cores in all, {cpu_s / from_phones * 1e6:.1f} us for each of those datagrams")
    verdict.unharmed(fleet.gateways)
    verdict.finish(fleet, phones, {})
    return forwarded / from_phones


def still(fleet: Fleet, verdict: Verdict) -> None:
    """The base line: no phone changes address."""
    verdict.equal("share forwarded", measure_cost(fleet, verdict, False, float("inf")), 0)


def forwarding(fleet: Fleet, verdict: Verdict) -> None:
    """Each phone changes address every 10 s, and siblings forward its packets."""
    share = measure_cost(fleet, verdict, False, 10)
    verdict.check(share > 0.4, f"share forwarded: {share:.1%}")


def preferred(fleet: Fleet, verdict: Verdict) -> None:
    """The same, with phones invited to their gateway's own address."""
    share = measure_cost(fleet, verdict, True, 10)
    verdict.check(share < 0.001, f"share forwarded: {share:.1%}")


def crash(fleet: Fleet, victim: Gateway, down_s: float) -> int:
    """Kills a gateway, which the balancer notices after 1 s, and restarts it. Returns how many phones it had."""
    lost = victim.phones()
    victim.stop(signal.SIGKILL)
    time.sleep(1)
    fleet.balance_without(victim)
    time.sleep(down_s - 1)
    victim.start()
    fleet.balance_without(None)
    return lost


def kill(fleet: Fleet, verdict: Verdict, preferred: bool = False) -> None:
    """A gateway is killed and is back after 3 s. Its phones are reset, and no others notice."""
    fleet.start(preferred=preferred)
    phones, victim = Phones(fleet, duration_s=35, outages=True), fleet.gateways[1]
    time.sleep(10)
    lost = crash(fleet, victim, 3)
    restarted = time.monotonic()
    wait_until("99% are back", lambda: fleet.phones() >= fleet.options.phones - lost // 100)
    verdict.note(f"99% of its {lost} phones were back {time.monotonic() - restarted:.1f} s after the restart")
    fleet.wait_for_phones()
    verdict.unharmed(fleet.others(victim))
    verdict.finish(fleet, phones, {"stateless_reset": lost})


def kill_preferred(fleet: Fleet, verdict: Verdict) -> None:
    """The same, with phones at their gateway's own address, from which the resets must then come."""
    kill(fleet, verdict, preferred=True)


def loss(fleet: Fleet, verdict: Verdict) -> None:
    """A gateway is killed and stays away. Its phones time out, and no sibling answers for it."""
    fleet.start()
    phones, victim = Phones(fleet, duration_s=55, outages=True), fleet.gateways[1]
    time.sleep(10)
    lost = crash(fleet, victim, 38)
    fleet.wait_for_phones()
    verdict.unharmed(fleet.others(victim))
    verdict.finish(fleet, phones, {"idle_timeout": lost})


def roll_secret(fleet: Fleet, halfway: Callable[[], None]) -> None:
    """Takes the three steps, each on one gateway after another."""
    for step in ("add", "switch", "retire"):
        fleet.run(f"keys roll keyring --step {step}")
        for index, gateway in enumerate(fleet.gateways):
            if index == len(fleet.gateways) // 2:
                halfway()
            gateway.take_keyring()
            gateway.reload()
            time.sleep(0.5)


def check_clocks(fleet: Fleet, verdict: Verdict) -> None:
    hours = {gateway.file("log").read_text()[11:13] for gateway in fleet.gateways}
    verdict.check(len(hours) > 1, f"the gateways' logs begin in different hours: {sorted(hours)}")


def roll(fleet: Fleet, verdict: Verdict) -> None:
    """The secret is replaced twice, with gateways on different stages and clocks an hour apart. Nobody notices."""
    fleet.start(clock_offsets_s=HOUR_APART_S)
    check_clocks(fleet, verdict)
    phones = Phones(fleet, duration_s=60, ticks=False)
    for _ in range(2):
        roll_secret(fleet, lambda: time.sleep(4))
        time.sleep(8)
    verdict.check(fleet.count("datagrams_forwarded_total") > 0, "packets were forwarded")
    verdict.unharmed(fleet.gateways)
    verdict.finish(fleet, phones, {})


def roll_and_kill(fleet: Fleet, verdict: Verdict) -> None:
    """Halfway through each step a gateway is killed, and returns with its clock stepped. Resets stay right."""
    fleet.start(clock_offsets_s=HOUR_APART_S)
    check_clocks(fleet, verdict)
    phones = Phones(fleet, duration_s=60, ticks=False, outages=True)
    # The first has not had the step yet. The others have, and so hold IDs of both secrets.
    victims = [fleet.gateways[-1], fleet.gateways[0], fleet.gateways[1]]
    losses: list[int] = []

    def crash_one() -> None:
        time.sleep(2)
        victim = victims[len(losses)]
        victim.clock_offset_s = 3600 - victim.clock_offset_s
        losses.append(crash(fleet, victim, 2))
        fleet.wait_for_phones()

    roll_secret(fleet, crash_one)
    verdict.none_ended(fleet.gateways)
    verdict.finish(fleet, phones, {"stateless_reset": sum(losses)})


def deploy(fleet: Fleet, verdict: Verdict) -> None:
    """Each gateway in turn leaves the balancer, drains on SIGTERM and returns. Every close is explicit."""
    fleet.start()
    phones, drained = Phones(fleet, duration_s=45, outages=True), 0
    time.sleep(5)
    for gateway in fleet.gateways:
        fleet.balance_without(gateway)
        held, started = gateway.phones(), time.monotonic()
        verdict.equal(f"exit status of gateway {gateway.number}", gateway.stop(signal.SIGTERM), 0)
        verdict.note(f"it drained {held} phones in {time.monotonic() - started:.1f} s")
        drained += held
        gateway.start()
        fleet.wait_for_phones()
        fleet.balance_without(None)
    verdict.none_ended(fleet.gateways)
    verdict.finish(fleet, phones, {"gateway_application_close_0": drained})


def take_over(fleet: Fleet, verdict: Verdict) -> None:
    """Each gateway in turn is taken over twice, by one more worker and then one fewer. No connection ends."""
    fleet.start()
    phones = Phones(fleet, duration_s=20 + 5 * len(fleet.gateways))
    time.sleep(10)
    for workers in (fleet.options.workers + 1, fleet.options.workers):
        verdict.unharmed(fleet.gateways)
        for gateway in fleet.gateways:
            started = time.monotonic()
            verdict.equal(f"exit status of gateway {gateway.number}", gateway.take_over(workers), 0)
            verdict.note(f"it was gone after {time.monotonic() - started:.1f} s")
    time.sleep(2)
    verdict.unharmed(fleet.gateways)
    verdict.check(fleet.count("envelopes_opened_total") > 0, "the successors got forwarded packets")
    if fleet.options.xdp:
        verdict.check(all(it.count("xdp_datagrams_sent_total") for it in fleet.gateways), "they send by AF_XDP")
    verdict.finish(fleet, phones, {})


def releases(fleet: Fleet, verdict: Verdict) -> None:
    """Each gateway in turn goes back to the release before, and then forward. Both forward for each other meanwhile."""
    fleet.start()
    phones = Phones(fleet, duration_s=6 + 5 * len(fleet.gateways), rebind_every_s=2)
    for program in (fleet.options.previous, fleet.options.moorline):
        fleet.install(program)
        for gateway in fleet.gateways:
            verdict.equal(f"exit status of gateway {gateway.number}", gateway.take_over(fleet.options.workers), 0)
            wait_until("it has opened an envelope", partial(gateway.count, "envelopes_opened_total"))
            time.sleep(1)
            verdict.unharmed(fleet.gateways)
    verdict.finish(fleet, phones, {})


def start_echo(fleet: Fleet, owner: Gateway) -> Callable[[int], bool]:
    """Connects one `moorline connect` to `owner`. Returns a function that echoes so many bytes and checks them."""
    network.balance_over([owner.number])
    output = fleet.directory / "echoed"
    words = f"connect {network.FLEET_IP}:{network.PORT} --pin cert.pem --log off"
    process = fleet.spawn_program(network.PHONES, words, output)
    sent = bytearray()

    def echo(size: int) -> bool:
        assert process.stdin is not None
        data = os.urandom(size)
        process.stdin.write(data if sent else b"E" + data)
        process.stdin.flush()
        sent.extend(data)
        wait_until("the echo is back", lambda: output.stat().st_size >= len(sent), 25)
        return output.read_bytes() == sent

    return echo


def full_packets(fleet: Fleet, verdict: Verdict) -> None:
    """A phone that sends the largest packets that it may is rehashed to a sibling. They still fit an envelope."""
    fleet.start(flags="")
    owner, sibling = fleet.gateways[:2]
    echo = start_echo(fleet, owner)
    for route, gateway in (("direct", owner), ("forwarded", sibling)):
        network.balance_over([gateway.number])
        started = time.monotonic()
        verdict.check(echo(20_000_000), f"20 MB echoed, {route}, in {time.monotonic() - started:.1f} s")
    verdict.equal("envelopes too large for the link", sibling.count("socket_errors_total"), 0)
    verdict.check(sibling.count("datagrams_forwarded_total") > 10_000, "the sibling forwarded them")
    verdict.unharmed(fleet.gateways)


def miswired(fleet: Fleet, verdict: Verdict) -> None:
    """One gateway's list has two addresses swapped. Its envelopes are dropped and counted until a reload."""
    fleet.start(flags="")
    owner, sibling, bystander = fleet.gateways[:3]
    echo = start_echo(fleet, owner)
    echo(100)
    ips = {number: network.own_ip(number) for number in fleet.numbers}
    sibling.take_list({**ips, owner.number: ips[bystander.number], bystander.number: ips[owner.number]})
    sibling.reload()
    network.balance_over([sibling.number])
    wait_until("a keep-alive goes astray", lambda: bystander.count("envelopes_dropped_total") > 0, 20)
    for name in ("datagrams_forwarded_total", "stateless_resets_sent_total"):
        verdict.equal(f"{name} on the gateway that got them", bystander.count(name), 0)

    junk = "import os, socket; s = socket.socket(type=socket.SOCK_DGRAM)\n"
    junk += f"for _ in range(1000): s.sendto(bytes(1) + os.urandom(99), ('{ips[owner.number]}', {network.PORT}))"
    subprocess.run([*network.inside(network.PHONES), sys.executable, "-c", junk], check=True)
    sibling.take_list(ips)
    sibling.reload()
    verdict.check(echo(100), "the connection works after the reload")
    verdict.equal("made-up envelopes counted", owner.count("envelopes_dropped_total"), 1000)


def dead_siblings(fleet: Fleet, verdict: Verdict) -> None:
    """All gateways but one vanish from its subnet, and it gets their phones' packets. Its own phone is not held up."""
    # With one worker, what waits for three hosts is more than its socket holds.
    fleet.options = replace(fleet.options, workers=1)
    fleet.start(flags="")
    survivor, *victims = fleet.gateways
    Phones(fleet, duration_s=60, outages=True)
    echo = start_echo(fleet, survivor)
    # Nobody answers ARP for these, so each envelope waits in the kernel, and is charged to its socket.
    unanswered = {victim.number: f"10.2.{survivor.number}.{victim.number + 2}" for victim in victims}
    survivor.take_list({**unanswered, survivor.number: network.own_ip(survivor.number)})
    survivor.reload()
    for victim in victims:
        victim.stop(signal.SIGKILL)
    slowest_s, ends = 0.0, time.monotonic() + 8
    while (started := time.monotonic()) < ends:
        if not echo(100):
            raise RuntimeError("an echo was wrong")
        slowest_s = max(slowest_s, time.monotonic() - started)
    forwarded = survivor.count("datagrams_forwarded_total")
    verdict.check(forwarded > 1000, f"envelopes for the dead: {forwarded}")
    verdict.check(slowest_s < 1, f"the slowest echo took {slowest_s:.2f} s")


def frozen_disk(fleet: Fleet, verdict: Verdict) -> None:
    """The disk under a gateway's restart hints freezes. It is killed and restarted, and then drained and restarted."""
    image, state = fleet.directory / "disk.img", fleet.directory / "state-2"
    state.mkdir()
    network.shell(f"mkfs.ext4 -q {image} 16M", f"mount -o loop {image} {state}")
    fleet.hand_over(state)
    fleet.callback(network.shell, f"umount --lazy {state}")
    fleet.start()
    Phones(fleet, duration_s=60, outages=True)
    victim = fleet.gateways[1]
    network.shell(f"fsfreeze --freeze {state}")
    try:
        for how in (signal.SIGKILL, signal.SIGTERM):
            # Until a phone's change of address has sent the writer into the frozen filesystem.
            time.sleep(2)
            victim.process.send_signal(how)
            wait_until("the address is free", lambda: not victim.sockets(), 30)
            victim.start()
            if how == signal.SIGKILL:
                wait_until("its phones are back", lambda: victim.phones() > 0, 20)
            else:
                # The drain refuses its phones' new dials, so all of them may be on siblings before it is back.
                wait_until("its phones are back", lambda: fleet.phones() >= fleet.options.phones, 20)
                verdict.check(start_echo(fleet, victim)(100) and victim.phones() > 0, "it accepts and echoes")
            verdict.check(victim.is_up(), f"it serves again after {how.name}")
    finally:
        network.shell(f"fsfreeze --unfreeze {state}")


def roll_out(fleet: Fleet, verdict: Verdict) -> None:
    """Each pod of the Kubernetes manifest is replaced, behind a balancer that takes 2 s to drop it. Nothing ends."""
    all_pods, rest_s = pods.apply(fleet), pods.DAEMON_SET["minReadySeconds"]
    phones = Phones(fleet, duration_s=(rest_s + 6) * len(all_pods), cluster=True)
    for pod in all_pods:
        health_check = threading.Timer(2, fleet.balance_without, [pod])
        health_check.start()
        status, took_s = pod.delete()
        health_check.join()
        verdict.equal(f"gateway {pod.number}'s exit status, after {took_s:.1f} s", status, 0)
        pod.start()
        time.sleep(2)
        fleet.balance_without(None)
        time.sleep(rest_s - 2)
        adopted = pod.count("cluster_moves_adopted_total")
        verdict.check(adopted > 0, f"its replacement has taken {adopted} phones")
    verdict.finish(fleet, phones, {})


def rewriting(fleet: Fleet, verdict: Verdict) -> None:
    """A pod leaves from behind a NAT. Each of its phones is told before its close, and dials another."""
    leaving = pods.apply(fleet)[0]
    network.rewrite_to(fleet.numbers)
    fleet.callback(network.rewrite_to, [])
    phones = Phones(fleet, duration_s=12, rebind_every_s=float("inf"), outages=True, cluster=True)
    time.sleep(2)
    held = leaving.phones()
    network.rewrite_to(fleet.numbers[1:])
    status, took_s = leaving.delete()
    verdict.equal(f"its exit status, after {took_s:.1f} s", status, 0)
    fleet.gateways.remove(leaving)
    fleet.wait_for_phones()
    verdict.finish(fleet, phones, {"gateway_application_close_0": held})
    verdict.equal("phones that were told first", phones.finish()["activity"]["drain_notices"], held)


ALL: list[Callable[[Fleet, Verdict], None]] = [
    still,
    forwarding,
    preferred,
    full_packets,
    miswired,
    dead_siblings,
    frozen_disk,
    kill,
    kill_preferred,
    loss,
    roll,
    roll_and_kill,
    deploy,
    take_over,
    releases,
    roll_out,
    rewriting,
]
