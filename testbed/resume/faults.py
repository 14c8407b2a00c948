"""Strikes gateways with a fault while sessions record what they say and hear, and judges the record. Needs root.

    python3 faults.py MOORLINE RESUME_PHONES FOLDER FAULT [-- GATEWAY FLAGS]

FOLDER must be new. It keeps the record and the gateways' logs.
"""

import argparse
import json
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

import check
from lab import Gateway, Lab, numbers
from rig import network
from rig.processes import Process, holds_within, is_ready, page

CALM_S, HEALTH_CHECK_S = 4, 1


class Play:
    def __init__(self, lab: Lab, options: argparse.Namespace) -> None:
        self.lab, self.options, self.all = lab, options, lab.gateways
        self.fault = check.Fault(start=time.monotonic() * 1e6)
        self.troubles: list[str] = []

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.fault.start / 1e6:6.1f} s  {text}", flush=True)

    def note(self, what: str, gateways: list[Gateway]) -> None:
        self.say(f"{what} {numbers(gateways) if len(gateways) < 10 else f'{len(gateways)} gateways'}")

    def harm(self, what: str, victims: list[Gateway]) -> None:
        self.note(what, victims)
        self.fault.harmed += numbers(victims)

    def serve_all_but(self, victims: list[Gateway]) -> None:
        self.lab.serve([each for each in self.all if each not in victims] or self.all)

    def leader(self) -> Gateway:
        return next(each for each in self.all if each.metric("cluster_is_leader"))

    def follower(self) -> Gateway:
        return self.all[self.all.index(self.leader()) - 1]

    def start(self, gateways: list[Gateway]) -> None:
        for gateway in gateways:
            gateway.start()
        if not holds_within(30, lambda: all(map(is_ready, numbers(gateways)))):
            self.troubles.append(f"not ready in 30 s: {[each for each in numbers(gateways) if not is_ready(each)]}")
        self.note("ready", gateways)
        self.serve_all_but([each for each in self.all if each.process.poll() is not None])

    def kill(self, victims: list[Gateway], down_s: float, returning: int | None = None, wipes: bool = False) -> None:
        self.harm("wipe" if wipes else "kill", victims)
        self.fault.killed += numbers(victims)
        self.fault.kills.append(time.monotonic() * 1e6)
        zones = {each.number % 3 for each in victims}
        self.fault.all_struck |= len(victims) >= min(3, len(self.all)) and len(zones) >= min(3, len(self.all))
        for gateway in victims:
            gateway.process.kill()
        for gateway in victims:
            gateway.process.wait()
            if wipes:
                shutil.rmtree(gateway.disk)
        if down_s > HEALTH_CHECK_S:
            time.sleep(HEALTH_CHECK_S)
            self.serve_all_but(victims)
            down_s -= HEALTH_CHECK_S
        time.sleep(down_s)
        self.start(victims[:returning])

    def pause(self, victims: list[Gateway], seconds: float) -> None:
        self.harm(f"pause for {seconds} s", victims)
        for sign in signal.SIGSTOP, signal.SIGCONT:
            for gateway in victims:
                gateway.is_paused = sign == signal.SIGSTOP
                gateway.process.send_signal(sign)
            time.sleep(seconds * (sign == signal.SIGSTOP))

    def cut(self, side: list[Gateway], seconds: float, far: list[Gateway] | None = None, both: bool = True) -> None:
        self.harm(f"cut for {seconds} s{'' if both else ', one way'}", side + (far or []))
        far = far or [each for each in self.all if each not in side]
        with network.dropping(*network.between(numbers(side), numbers(far), not both)):
            time.sleep(seconds)

    def lose(self, victims: list[Gateway], seconds: float) -> None:
        self.harm(f"30% loss for {seconds} s", victims)
        links = network.between(numbers(victims), numbers(self.all))
        with network.dropping(*(f"{link} numgen random mod 100 < 30" for link in links)):
            time.sleep(seconds)

    def restore(self, victim: Gateway, down_s: float) -> None:
        """It comes back with the disk that it had before the first fault."""
        self.kill([victim], down_s, returning=0, wipes=True)
        shutil.copytree(f"{victim.disk}-backup", victim.disk)
        self.start([victim])

    def tunnel(self, seconds: float) -> None:
        self.harm(f"no phones for {seconds} s", self.all)
        with network.dropping(f"ip saddr {network.PHONE_RANGE}", f"ip daddr {network.PHONE_RANGE}"):
            time.sleep(seconds)

    def reap(self, process: Process, number: int, deadline: float) -> None:
        if not holds_within(deadline - time.monotonic(), lambda: process.poll() is not None):
            process.kill()
        if process.wait() != 0:
            self.troubles.append(f"gateway {number} ended with {process.returncode}")

    def stop(self, victims: list[Gateway], restarts: bool = True) -> None:
        self.note("stop", victims)
        self.serve_all_but(victims)
        if len(victims) == len(self.all) and restarts:
            self.harm("no gateway is left of", victims)
            self.fault.all_struck = True
        for gateway in victims:
            gateway.process.terminate()
        deadline = time.monotonic() + 60
        for gateway in victims:
            self.reap(gateway.process, gateway.number, deadline)
        self.note("stopped", victims)
        if restarts:
            self.start(victims)

    def rolling(self) -> None:
        for gateway in self.all:
            self.stop([gateway])

    def stop_while_cut(self, seconds: float) -> None:
        victim = self.follower()
        threading.Timer(1, self.stop, [[victim], False]).start()
        self.cut([victim], seconds)

    def stop_beside_dead(self) -> None:
        dead = self.leader()
        self.kill([dead], 0, returning=0)
        self.stop([each for each in self.all if each is not dead][:2], restarts=False)

    def order(self, verb: str, *more: str) -> None:
        words = " ".join([*more, "--cluster", self.lab.cluster_id])
        self.say(f"{verb} {words}: {self.lab.order(verb, 1, words)}")

    def remove(self, seconds: float) -> None:
        self.kill(self.all, seconds, returning=len(self.all) - 2)
        for gateway in self.all[-2:]:
            self.order("remove", str(gateway.number))

    def recover(self) -> None:
        voters = [each.number for each in self.all[2:] if each.metric("cluster_is_voter")]
        self.kill(self.all[2:], 7, returning=0, wipes=True)
        self.order("recover", "--lost", ",".join(map(str, voters)))
        time.sleep(2)
        self.start(self.all[2:])

    def take_overs(self) -> None:
        while self.has_time():
            old = self.all[0].process
            self.all[0].start("--take-over")
            self.reap(old, 1, time.monotonic() + 40)
            self.say("taken over")
            time.sleep(1)

    def has_time(self) -> bool:
        return bool(time.monotonic() - self.fault.start / 1e6 < self.options.seconds - CALM_S - 8)

    def mixed(self) -> None:
        """One random fault after another. Each begins once the gateways are ready and no shard lacks a copy."""
        draw = random.Random(self.options.seed)
        for gateway in self.all:
            shutil.copytree(gateway.disk, f"{gateway.disk}-backup")
        while self.has_time():
            kind, seconds = draw.choice(self.options.kinds.split(",")), draw.choice([0, 0.3, 0.5, 0.9, 1.5, 2.5, 4, 7])
            *victims, other = draw.sample(self.all, draw.choice([2, 3]))
            match kind:
                case "kill" | "wipe":
                    self.kill(victims, seconds, wipes=kind == "wipe")
                case "stop":
                    self.stop(victims)
                case "pause":
                    self.pause(victims, seconds)
                case "cut" | "mute":
                    self.cut(victims, seconds, both=kind == "cut")
                case "loss":
                    self.lose(victims, seconds)
                case "old-disk":
                    self.restore(victims[0], seconds)
                case _:
                    self.cut(victims, seconds, [other])
            if self.options.hasty:
                self.fault.all_struck = True
            elif not holds_within(30, self.is_whole):
                self.troubles.append("shards still lack copies after 30 s")
            time.sleep(draw.uniform(0, 1))

    def is_whole(self) -> bool:
        return all(each.metric("cluster_shards_short") == 0 and each.metric("cluster_has_leader") for each in self.all)


FAULTS: dict[str, Callable[[Play, float], None]] = {
    "calm": lambda play, _: None,
    "kill": lambda play, for_s: play.kill([play.follower() if len(play.all) > 1 else play.all[0]], for_s),
    "leader": lambda play, for_s: play.kill([play.leader()], for_s),
    "two": lambda play, for_s: play.kill([play.leader(), play.follower()], for_s),
    "zone": lambda play, for_s: play.kill(play.all[(play.leader().number - 1) % 3 :: 3], for_s),
    "wipe": lambda play, for_s: play.kill([play.leader()], for_s, wipes=True),
    "pause": lambda play, for_s: play.pause([play.follower()], for_s),
    "pause-all": lambda play, for_s: play.pause(play.all, for_s),
    "cut": lambda play, for_s: play.cut([play.leader()], for_s),
    "cut-pair": lambda play, for_s: play.cut([play.leader()], for_s, [play.follower()]),
    "split": lambda play, for_s: play.cut(play.all[:3], for_s),
    "loss": lambda play, for_s: play.lose([play.follower()], for_s),
    "tunnel": Play.tunnel,
    "power-cut": lambda play, for_s: play.kill(play.all, for_s, returning=len(play.all) - 2),
    "remove": Play.remove,
    "recover": lambda play, _: play.recover(),
    "stop-cut": Play.stop_while_cut,
    "stop-beside-dead": lambda play, _: play.stop_beside_dead(),
    "rolling": lambda play, _: play.rolling(),
    "stop-half": lambda play, _: play.stop(play.all[: len(play.all) // 2], restarts=False),
    "stop-all": lambda play, _: play.stop(play.all),
    "take-over": lambda play, _: play.take_overs(),
    "mixed": lambda play, _: play.mixed(),
}


def record(lab: Lab, options: argparse.Namespace) -> list[str]:
    """Returns what went wrong outside the record."""
    lab.start()
    words = ["cert.pem", *map(str, (options.gateways, options.phones, options.seconds)), *["rough"] * options.rough]
    programs = {"sessions": options.recorder, "record": options.beside}
    recorders = [lab.spawn(network.PHONES, [str(it.resolve()), *words], name) for name, it in programs.items() if it]
    time.sleep(CALM_S)
    if options.cpu_percent:
        ended = threading.Event()
        threading.Thread(target=lab.ration, args=(options.cpu_percent, ended), daemon=True).start()
        threading.Timer(options.seconds - CALM_S, ended.set).start()
    play = Play(lab, options)
    FAULTS[options.fault](play, options.for_s)
    (lab.directory / "fault.json").write_text(json.dumps(asdict(play.fault)))
    play.troubles += [f"{each.args!r} failed" for each in recorders if each.wait() != 0]
    living = [each for each in lab.gateways if each.process.poll() is None]
    (lab.directory / "metrics").write_text("".join(page(each, "/metrics") or "" for each in numbers(living)))
    play.stop(living, restarts=False)
    return play.troubles


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moorline", type=Path)
    parser.add_argument("recorder", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--gateways", type=int, default=6, help="in three zones; 1 is a lone gateway")
    parser.add_argument("--phones", type=int, default=360)
    parser.add_argument("--seconds", type=int, default=18)
    parser.add_argument("--for-s", type=float, default=5, help="how long the fault lasts")
    parser.add_argument("--rough", action="store_true", help="long and brief messages, bursts and slow readers")
    parser.add_argument("--cpu-percent", type=float, help="overloads the gateways: they run for this part of the time")
    parser.add_argument("--no-ids", action="store_true", help="the cluster gives the gateways their numbers")
    parser.add_argument("--seed", type=int, default=1, help="for mixed")
    parser.add_argument("--kinds", default="kill,wipe,stop,pause,cut,mute,pair,loss,old-disk", help="for mixed")
    parser.add_argument("--hasty", action="store_true", help="mixed does not wait for copies, so logs may be lost")
    parser.add_argument(
        "--beside", type=Path, help="another recorder with the same arguments, which writes FOLDER/record"
    )
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    network.isolate()
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    with Lab(options.moorline.resolve(), folder, options.gateways, sys.argv[split + 1 :], not options.no_ids) as lab:
        troubles = record(lab, options)
    for trouble in troubles:
        print("  BROKEN", trouble)
    return int(check.report(folder) or bool(troubles))


if __name__ == "__main__":
    sys.exit(main())
