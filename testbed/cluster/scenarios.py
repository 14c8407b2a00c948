"""What happens to the gateways while the phones play. Each scenario gets their numbers in a drawn order."""

import random
from collections.abc import Callable
from signal import SIGHUP, SIGKILL, SIGSTOP, SIGTERM
from time import sleep

from lab import Lab

Scenario = Callable[[Lab, list[int]], None]
ALL: dict[str, Scenario] = {}
# A cluster refuses take-overs, so these have one gateway.
ALONE = ["take_overs", "release_take_overs"]
# It also starts the release before this one, whose only gateway is the program's.
WITH_PREVIOUS = ["release_take_overs"]


def scenario(play: Scenario) -> Scenario:
    ALL[play.__name__] = play
    return play


def replace(lab: Lab, *numbers: int, dropped_after_s: float = 0.5) -> None:
    lab.send(SIGTERM, *numbers)
    sleep(dropped_after_s)
    lab.balance_without(*numbers)
    lab.await_exit(*numbers)
    lab.stop_ferries(SIGTERM, *numbers)
    lab.start(*numbers)


@scenario
def evacuations(lab: Lab, drawn: list[int]) -> None:
    """Whether or not the balancer has dropped it yet, and then two at once."""
    replace(lab, drawn[0], dropped_after_s=0)
    replace(lab, drawn[1], dropped_after_s=2)
    replace(lab, *drawn[2:4])


@scenario
def lossy_evacuations(lab: Lab, drawn: list[int]) -> None:
    with lab.dropping("meta l4proto udp numgen random mod 100 < 2"):
        evacuations(lab, drawn)


@scenario
def keyring(lab: Lab, drawn: list[int]) -> None:
    """A gateway is replaced while the others are one step apart."""
    for step, number in zip(["add", "switch", "retire"], drawn, strict=False):
        lab.run(f"keys roll keyring --step {step}")
        lab.send(SIGHUP, *drawn[::2])
        replace(lab, number)
        lab.send(SIGHUP, *drawn)
        sleep(12 if step == "switch" else 1)


@scenario
def short_pauses(lab: Lab, drawn: list[int]) -> None:
    """Amid moves, since each change of the balancer gives most phones another gateway."""
    for index in range(10):
        lab.balance_without(drawn[index % len(drawn)])
        sleep(0.2)
        with lab.paused(drawn[(index + 2) % len(drawn)]):
            sleep(0.2 + 0.04 * index)
        sleep(1.2)


@scenario
def long_pauses(lab: Lab, drawn: list[int]) -> None:
    for number, pause_s in zip(drawn, [1.2, 2, 6], strict=False):
        lab.balance_without(drawn[-1])
        sleep(0.3)
        with lab.harm([number], "rooms", "closes", "dials"), lab.paused(number):
            sleep(pause_s)
        lab.balance_without()
        lab.await_all()
        sleep(2)


@scenario
def barely_silent(lab: Lab, drawn: list[int]) -> None:
    """A gateway wakes just after its copies were replaced, while old messages are still on their way."""
    for number in drawn * 2:
        with lab.harm([number], "rooms"), lab.paused(number):
            sleep(random.uniform(0.3, 1.5))
        lab.await_all()
        sleep(1.5)


@scenario
def kills(lab: Lab, drawn: list[int]) -> None:
    """One stays away for a while, with its ferry, and one is back at once."""
    lab.kill(drawn[0])
    lab.stop_ferries(SIGKILL, drawn[0])
    lab.balance_without(drawn[0])
    sleep(4)
    lab.start(drawn[0])
    sleep(0.5)
    lab.kill(drawn[1])
    lab.start(drawn[1])


@scenario
def killed_amid_moves(lab: Lab, drawn: list[int]) -> None:
    for number, after_s in zip(drawn, [0.2, 0.5, 0.8], strict=False):
        lab.balance_without(drawn[-1])
        sleep(after_s)
        lab.kill(number)
        lab.start(number)
        sleep(3)


@scenario
def cut_off(lab: Lab, drawn: list[int]) -> None:
    """A machine loses its phones as well as its siblings, and the balancer drops it until it is back."""
    for number, cut_s in zip(drawn, [0.5, 2, 8], strict=False):
        with (
            lab.harm([number], "rooms", "closes", "dials"),
            lab.dropping(f"iifname gateway{number}", f"oifname gateway{number}"),
        ):
            sleep(0.5)
            lab.balance_without(number)
            sleep(cut_s)
        lab.balance_without()
        lab.await_all()
        sleep(8)


@scenario
def partitions(lab: Lab, drawn: list[int]) -> None:
    """One from all, two from all, and one from one, both ways and one way, while phones follow their packets."""
    for one_way in (False, True):
        for one, other in [(drawn[:1], drawn[1:]), (drawn[-2:], drawn[:-2]), (drawn[1:2], drawn[2:3])]:
            lab.balance_without(drawn[3])
            sleep(0.3)
            # A third gateway makes a detour between two, so their cut may cost nothing.
            with lab.harm(one if len(other) > 1 else [], "rooms", "closes"), lab.cut(one, other, one_way):
                sleep(5)
            lab.balance_without()
            lab.await_all()
            sleep(1)


@scenario
def one_partitioned(lab: Lab, drawn: list[int]) -> None:
    """One at a time is cut from all amid moves, both ways and then one way."""
    for number, one_way in zip(drawn, [False, True], strict=False):
        lab.balance_without(drawn[-1])
        sleep(0.3)
        others = [other for other in drawn if other != number]
        with lab.harm([number], "rooms", "closes"), lab.cut([number], others, one_way):
            sleep(4)
        lab.balance_without()
        lab.await_all()
        sleep(5)


@scenario
def killed_in_evacuation(lab: Lab, drawn: list[int]) -> None:
    """First the one that leaves, and then one of its targets."""
    lab.send(SIGTERM, drawn[0])
    sleep(0.03)
    lab.kill(drawn[0])
    lab.start(drawn[0])
    sleep(3)
    lab.send(SIGTERM, drawn[1])
    sleep(0.03)
    lab.kill(drawn[2])
    lab.balance_without(*drawn[1:3])
    lab.await_exit(drawn[1])
    lab.start(*drawn[1:3])


@scenario
def frozen_then_killed(lab: Lab, drawn: list[int]) -> None:
    """A target stops amid an evacuation, with moves on their way to it, and comes back as a new process."""
    for leaving, target in [drawn[:2], drawn[2:4]]:
        lab.send(SIGTERM, leaving)
        sleep(random.uniform(0.005, 0.04))
        with lab.harm([target], "rooms", "closes", "dials", "connections"):
            lab.send(SIGSTOP, target)
            lab.balance_without(leaving)
            sleep(0.5)
            lab.kill(target)
        lab.start_gateway(target)
        lab.await_exit(leaving)
        lab.start(leaving)


@scenario
def hindered_evacuations(lab: Lab, drawn: list[int]) -> None:
    """The one that leaves is paused, and then one of its targets. The last to leave is cut from one sibling."""
    for leaving, paused in [(drawn[0], drawn[0]), (drawn[1], drawn[2])]:
        lab.send(SIGTERM, leaving)
        sleep(0.02)
        with lab.paused(paused):
            sleep(0.5)
        lab.balance_without(leaving)
        lab.await_exit(leaving)
        lab.start(leaving)
    with lab.cut(drawn[3:4], drawn[4:5]):
        lab.send(SIGTERM, drawn[3])
        lab.balance_without(drawn[3])
        sleep(8)
    lab.await_exit(drawn[3])
    lab.start(drawn[3])


@scenario
def scaling(lab: Lab, drawn: list[int]) -> None:
    """One gateway leaves and a new one takes its number, and then two do."""
    for gone, others in [(drawn[:1], drawn[1:]), (drawn[-2:], drawn[:-2])]:
        lab.numbers = sorted(others)
        lab.send(SIGTERM, *gone)
        lab.balance_without()
        lab.await_exit(*gone)
        sleep(3)
        lab.numbers = sorted(drawn)
        lab.start(*gone)
        sleep(3)


@scenario
def killed_in_turn(lab: Lab, drawn: list[int]) -> None:
    """The second dies as it takes on the first one's shards. Then a third does, which leaves no majority."""
    lab.kill(drawn[0])
    lab.balance_without(drawn[0])
    sleep(random.uniform(0.4, 1.6))
    lab.kill(drawn[1])
    lab.balance_without(*drawn[:2])
    sleep(4)
    with lab.harm(drawn, "rooms", "closes"):
        lab.kill(drawn[2])
        lab.balance_without(*drawn[:3])
        sleep(3)
        lab.start(*drawn[:3], wipe=False)


@scenario
def killed_behind_a_fault(lab: Lab, drawn: list[int]) -> None:
    """Gateways die while another cannot hear of it, as it is cut off from all, cut from one, or paused."""
    away = drawn[0]
    for dying, fault in enumerate([lab.cut([away], drawn[1:]), lab.cut([away], drawn[-1:]), lab.paused(away)], 1):
        with lab.harm([away], "rooms", "closes"), fault:
            sleep(random.uniform(0, 1.5))
            lab.kill(drawn[dying])
            lab.balance_without(drawn[dying])
            sleep(3)
        lab.start(drawn[dying])
        sleep(2)


@scenario
def leaves_with_unconfirmed(lab: Lab, drawn: list[int]) -> None:
    """Members move while a copy of their rooms is paused. Then a gateway that is cut off has to drain."""
    with lab.harm(drawn[:1], "rooms", "closes", "dials"), lab.paused(drawn[0]):
        sleep(0.3)
        lab.send(SIGTERM, drawn[1])
        lab.balance_without(*drawn[:2])
        sleep(2.5)
    lab.await_exit(drawn[1])
    lab.start(drawn[1])
    sleep(8)
    with lab.harm(drawn[-1:], "rooms", "closes", "dials", "drains"):
        with lab.cut(drawn[-1:], drawn[:-1]):
            sleep(0.3)
            lab.send(SIGTERM, drawn[-1])
            sleep(5)
        lab.balance_without(drawn[-1])
        lab.await_exit(drawn[-1])
    lab.start(drawn[-1])


@scenario
def tunnel(lab: Lab, drawn: list[int]) -> None:
    """A quarter of the phones have no signal while gateways are replaced, so they come back with old IDs."""
    phones = "10.1.0.0/18"
    with lab.harm([], "closes", "dials", phones=phones), lab.dropping(f"ip saddr {phones}", f"ip daddr {phones}"):
        replace(lab, *drawn[:2], dropped_after_s=0)
        sleep(3)
    sleep(10)


@scenario
def take_overs(lab: Lab, drawn: list[int]) -> None:
    """In a roll of the secret, with and without loss, and twice in a row. The ferry is killed now and then."""
    for step in ["add", "switch"]:
        lab.run(f"keys roll keyring --step {step}")
        for loss_percent in [0, 2, 0, 2]:
            with lab.dropping(f"meta l4proto udp numgen random mod 100 < {loss_percent}"):
                lab.take_over(*drawn)
                sleep(1.5)
                lab.take_over(*drawn)
        with lab.harm(drawn, "tunnels"):
            lab.stop_ferries(SIGKILL, *drawn)
            lab.start_ferry(*drawn)


@scenario
def release_take_overs(lab: Lab, drawn: list[int]) -> None:
    """Back to the release before and forward again, with loss. Neither may cost anything."""
    with lab.dropping("meta l4proto udp numgen random mod 100 < 2"):
        for program in [lab.previous, lab.moorline] * 4:
            lab.install(program)
            lab.take_over(*drawn)
            sleep(1.5)


@scenario
def all_leave(lab: Lab, drawn: list[int]) -> None:
    """Nobody has anywhere to go, so all are drained."""
    with lab.harm(drawn, "rooms", "closes", "dials", "drains"):
        lab.send(SIGTERM, *drawn)
        lab.await_exit(*drawn)
        lab.start(*drawn, wipe=False)
