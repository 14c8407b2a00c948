"""Usage: scenes.py MOORLINE DIRECTORY SCENE [LOAD]. Each scene says what its faults may cost, and nothing else may."""

import contextlib
import random
import shutil
import sys
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from time import sleep

from check import check
from delay import delay
from lab import MACHINES, Lab
from rig import network

DRAINED = [f"{kind} drained" for kind in ("roams", "sleeps", "stays")]


def rolling(lab: Lab) -> None:
    for it in lab.by_rank():
        with lab.stopping(it):
            pass
        lab.start(it)


def rolling_in_far_zones(lab: Lab) -> None:
    delay(((one, other) for one in MACHINES for other in MACHINES if (one - other) % 3), 0.045)
    sleep(5)
    rolling(lab)


def slow_majority_in_drains(lab: Lab) -> None:
    """Past the limit of 100 ms, so phones may be drained, and no leader may last long enough to admit a gateway."""
    *voters, near, leaver = lab.by_rank()
    delay(((one, other) for one in voters for other in MACHINES), 0.11)
    for it in leaver, near, voters[0]:
        with lab.excusing([it], *DRAINED), lab.stopping(it):
            pass
    network.ip("route flush table 99")
    lab.start(leaver, near, voters[0])


def leader_paused_in_drains(lab: Lab) -> None:
    for _ in range(5):
        leader, *others = lab.by_rank()
        with lab.stopping(leaver := random.choice(others)):
            sleep(random.uniform(0, 0.15))
            lab.send(SIGSTOP, leader)
            sleep(random.uniform(1, 3))
            lab.send(SIGCONT, leader)
        lab.start(leaver)


def leader_killed_in_drains(lab: Lab) -> None:
    for _ in range(4):
        leader, *others = lab.by_rank()
        with lab.stopping(leaver := random.choice(others)):
            sleep(random.uniform(0, 0.15))
            with lab.excusing([leaver], "lost"):  # Those that were moving to the leader.
                lab.kill(leader)
            sleep(2)
            lab.start(leader)
        lab.start(leaver)


def majority_paused_in_drains(lab: Lab) -> None:
    for pause_s in 0.3, 1, 2, 3.5:
        *voters, _, leaver = lab.by_rank()
        paused = sorted(voters, key=lambda it: -sum(it % 3 == other % 3 for other in voters))[:3]
        with lab.excusing([leaver], *DRAINED * (pause_s > 2)), lab.stopping(leaver):
            sleep(random.uniform(0, 0.15))
            lab.send(SIGSTOP, *paused)
            sleep(pause_s)
            lab.send(SIGCONT, *paused)
        lab.start(leaver)


def drain_with_no_majority(lab: Lab) -> None:
    *voters, _, leaver = lab.by_rank()
    for it in (dead := sorted(voters, key=lambda it: -sum(it % 3 == other % 3 for other in voters))[:3]):
        lab.send(SIGSTOP, it)
    lab.kill(*dead)
    with lab.excusing(MACHINES, "code 3"):
        sleep(3)
        lab.command(1, "status", leaver)
        with lab.excusing([leaver], *DRAINED), lab.stopping(leaver):
            sleep(20)
            lab.start(*dead)
    lab.start(leaver)


def stop_behind_a_cut(lab: Lab) -> None:
    for it in lab.by_rank()[::6]:
        # A phone whose packets land behind the cut misses its close, and is reset after the restart.
        with lab.excusing([it], "code 3", "lost", *DRAINED), contextlib.ExitStack() as cut:
            cut.enter_context(network.dropping(*network.between([it], [*lab.served])))
            sleep(1)
            with lab.stopping(it):
                sleep(28)
                lab.claim("it waits for its messages", lab.gateways[it].poll() is None)
                cut.close()
        lab.start(it)


def cut_in_drains(lab: Lab) -> None:
    for cut_s in 0.5, 1, 3, 2:
        with lab.stopping(it := random.choice(lab.by_rank())):
            sleep(random.uniform(0, 0.05))
            with network.dropping(*network.between([it], [*lab.served], one_way=cut_s == 2)):
                sleep(cut_s)
        lab.start(it)


def lost_logs(lab: Lab) -> None:
    for dead, pause_s in ([1, 2, 3, 4, 5], 0), ([2, 4, 6, 7], 9), ([*MACHINES], 1):
        with lab.excusing(MACHINES, "code 3", "unconfirmed"):
            lab.kill(*dead)
            sleep(pause_s)
            lab.start(*dead)
            sleep(2)
        sleep(6)


def logs_lost_behind_a_gateways_back(lab: Lab) -> None:
    """What that gateway acknowledges once the next logs have begun is owed to their members."""
    for late, witness, is_paused in (7, 4, False), (1, 7, True), (4, 1, False):
        dead = [it for it in MACHINES if it not in (late, witness)]
        with lab.excusing(MACHINES, "code 3"):
            with network.dropping(*network.between([late], [witness, *dead])):
                lab.send(SIGSTOP if is_paused else SIGCONT, late)
                with lab.excusing(MACHINES, "unconfirmed"):
                    lab.kill(*dead)
                    lab.start(*dead)
                sleep(2)
                lab.send(SIGCONT, late)
                sleep(2)
            sleep(3)
        sleep(8)


def shrink_and_stop(lab: Lab) -> None:
    with lab.stopping(*(leavers := lab.by_rank()[:4])):
        pass
    sleep(3)
    lab.start(*leavers)
    with lab.excusing(MACHINES, *DRAINED), lab.stopping(*MACHINES):
        pass
    with lab.excusing(MACHINES, "code 3"):
        lab.start(*MACHINES)
        sleep(2)


def disks(lab: Lab) -> None:
    with lab.stopping(spare := 7):
        pass
    for harm in "moved", "old", "damaged", "empty", "moved":
        disk = lab.directory / f"disk{(it := random.choice(lab.by_rank()[:2]))}"
        with lab.stopping(it):
            pass
        if harm == "moved":
            shutil.rmtree(lab.directory / f"disk{spare}")
            shutil.move(disk, lab.directory / f"disk{spare}")
            disk.mkdir(0o700)
            it, spare = spare, it
        elif harm == "old":
            backup = (disk / "cluster.redb").read_bytes()
            lab.start(it)
            lab.kill(it)
            (disk / "cluster.redb").write_bytes(backup)
        elif harm == "damaged":
            (disk / "cluster.redb").write_bytes((disk / "cluster.redb").read_bytes().replace(b"z1", b"z9"))
            lab.launch(it)
            lab.expect_exit(1, it)
        if harm in ("damaged", "empty"):
            (disk / "cluster.redb").unlink()
        lab.start(it)
        lab.kill(victim := random.choice([other for other in lab.by_rank()[:3] if other != it]))
        lab.start(victim)


def remove_and_recover(lab: Lab) -> None:
    rows, named = lab.status(1), f"--cluster {lab.cluster_id}"
    first, *_, last = rows
    lab.command(1, "init", last)
    lab.command(1, "remove", last, f"{rows[first]['number']} {named}")
    lab.command(1, "recover", last, f"--lost {rows[first]['number']} {named}")
    lab.kill(first)
    sleep(3)
    lab.command(1, "remove", last, f"{rows[first]['number']} --cluster 1234")
    lab.command(0, "remove", last, f"{rows[first]['number']} {named}")
    lab.start(first)
    sleep(3)
    with lab.excusing(MACHINES, "code 3", "unconfirmed"):
        lab.kill(*(dead := lab.by_rank()[:3]))
        sleep(7)
        lab.command(1, "status", heir := min(lab.served))
        lost = lab.command(1, "recover", heir, named).split()[-1]
        lab.command(0, "recover", heir, f"--lost {lost} {named}")
        sleep(5)
    lab.command(0, "status", heir)
    lab.start(*dead)


def lossy_roamers(lab: Lab) -> None:
    """Expected to fail: aioquic never retires an ID that arrives after the order to retire it (docs/other-programs.md)."""
    with network.dropping("ip daddr 10.1.0.0/17 numgen random mod 4 == 0"):
        sleep(60)
    sleep(70)


if __name__ == "__main__":
    network.isolate()
    moorline, parent, scene, load = [*sys.argv[1:], "2000"][:4]
    (directory := Path(parent, scene).resolve()).mkdir(parents=True)
    with Lab(Path(moorline).resolve(), directory) as site:
        site.begin(len(MACHINES), int(load))
        globals()[scene](site)
        site.finish()
    sys.exit(not check(directory))
