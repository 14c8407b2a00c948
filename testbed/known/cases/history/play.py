#!/usr/bin/env python3
"""play.py SCENARIO DIRECTORY [SECONDS [SEED]]: gateways, phones and faults in namespaces of their own. check.py judges it."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from http.client import HTTPConnection
from pathlib import Path

if "HISTORY_INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HISTORY_INSIDE": "1"})
env = os.environ.get
NEW, OLD = (
    os.path.abspath(env(k, v))
    for k, v in [("MOORLINE", "target/release/moorline"), ("MOORLINE_OLD", "target/quick/moorline-previous")]
)
BIN = os.path.abspath("target/cases/release")
NAME, DIR, SECONDS, SEED = sys.argv[1], Path(sys.argv[2]), float((sys.argv + [60])[3]), int((sys.argv + [1, 1])[4])
MODE = NAME.split("_")[0] if NAME.startswith(("solo", "fleet")) else "cluster"
COUNT = 1 if MODE == "solo" else int(env("GATEWAYS", 3 if MODE == "fleet" else 5))
ALL = list(range(1, COUNT + 1))
random.seed(SEED)
sleep, between, pick = time.sleep, random.uniform, random.choice
now = lambda: time.time_ns() // 1000
shutil.rmtree(DIR, ignore_errors=True), DIR.mkdir(parents=True), os.chdir(DIR)
events, lock = open("events", "w", buffering=1), threading.RLock()
children, holders, procs, members, ready, cuts, base = [], {}, {}, {}, set(), [], [0, 0.1, 0]
withdrawn, is_over, hashing = set(), False, env("HASH", pick(["mod", "hrw"]))


def note(kind, t0=None, **more):
    with lock:
        print(json.dumps({"kind": kind, "t0": t0 or now(), "t1": now(), **more}), file=events)


def spawn(command, **more):
    children.append(subprocess.Popen(command, **more))
    return children[-1]


def sh(command, n=0):
    subprocess.run((inside(n) if n else []) + ["sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)


inside = lambda n: ["nsenter", f"--net=/proc/{holders[n].pid}/ns/net"]


def tell(line):
    with lock:
        net.stdin.write(line.encode() + b"\n"), net.stdin.flush()


def set_links():
    with lock:
        for a in [0] + ALL:
            for b in [0] + ALL:
                loss, delay, jitter = base if a and b else (0, 0, 0)
                tell(f"link {a} {b} {1 if any((a, b) in it for it in cuts) else loss} {delay} {jitter}")


def get(n, path):
    with contextlib.suppress(Exception), contextlib.closing(HTTPConnection(f"10.2.{n}.2", 9100, timeout=0.5)) as it:
        it.request("GET", path)
        answer = it.getresponse()
        return answer.status, answer.read().decode()
    return 0, ""


def watch(n):
    """The balancer's health check, which drops a gateway at its second failure, and a scraper."""
    failures = turn = 0
    while not is_over:
        began, pid, turn = now(), procs[n].pid if n in procs else 0, turn + 1
        status = get(n, "/readyz")[0]
        failures = 0 if status == 200 and n not in withdrawn else failures + 1
        with lock:
            if (n in ready and failures >= 2) or (n not in ready and not failures):
                ready.symmetric_difference_update({n})
                tell(" ".join(["balance", hashing, *map(str, sorted(ready) if COUNT > 1 else ALL)]))
                note("balance", gws=sorted(ready))
        pairs = (
            line[9:].rsplit(" ", 1)
            for line in (get(n, "/metrics")[1] if status else "").splitlines()
            if line.startswith("moorline_")
        )
        metrics = {k: int(float(v)) for k, v in pairs if "bucket" not in k and "worker=" not in k and float(v)}
        members[n] = metrics.get("cluster_members", 0)
        note(
            "poll",
            began,
            gw=n,
            pid=pid,
            ready=status,
            members=members[n],
            answered=bool(metrics),
            metrics=metrics if turn % 2 == 0 else None,
        )
        sleep(max(0, 0.3 - (now() - began) / 1e6))


def launch(n, program=NEW, more=""):
    flags = (
        f"--listen 0.0.0.0:4433 --id {n} --secret-file keyring --state-dir state{n} --metrics 10.2.{n}.2:9100 --no-pin"
    )
    flags += f" --workers {env('WORKERS', pick([2, 3]) if COUNT == 1 else pick([1, 2, 2, 3]))} " + env(
        "CHURN", "--rotate-reset-key-every 2s --update-keys-every-packets 300 --shuffle-per-s 30"
    )
    flags += {
        "solo": "",
        "fleet": " --gateways list",
        "cluster": " --gateways list --cluster --zone z --shared-address 10.9.9.9",
    }[MODE]
    log = open(f"gateway{n}.log", "ab")
    squeezed = ["taskset", "-c", str(max(os.sched_getaffinity(0)))] if env("SQUEEZE") else []
    return spawn(
        inside(n)
        + squeezed
        + [program, "gateway", *f"{flags} {more} {env('FLAGS', '')}".replace("OWN", f"10.2.{n}.2").split()],
        stdout=log,
        stderr=log,
        stdin=subprocess.DEVNULL,
    )


def start(n, disk=None):
    disk = disk or pick(["kept", "old", "empty"])
    if disk != "kept":
        shutil.rmtree(f"state{n}", ignore_errors=True)
    if disk == "old" and os.path.exists(f"old{n}"):
        sh(f"cp -a old{n} state{n}")
    procs[n], members[n] = launch(n), 0
    note("start", gws=[n], disk=disk, pid=procs[n].pid)


def until(condition, seconds=20):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        sleep(0.05)
    return condition()


def settle():
    if not until(lambda: all(n in ready and (MODE != "cluster" or members.get(n) == COUNT) for n in ALL)):
        note("unsettled", members=members)


def kill(*gws, down=None, disk=None):
    began = now()
    for n in gws:
        procs[n].kill()
    for n in gws:
        procs[n].wait()
    sleep(float(env("DOWN", pick([0, 0.1, 0.7, 1.3, 3, 6]))) if down is None else down)
    note("kill", began, gws=gws)
    for n in gws:
        start(n, disk)


def pause(seconds, *gws):
    began, paused = now(), [procs[n] for n in gws]
    [it.send_signal(signal.SIGSTOP) for it in paused], sleep(seconds), [it.send_signal(signal.SIGCONT) for it in paused]
    note("pause", began, gws=gws)


def cut(seconds, near, far, ways="both"):
    """0 is the phones' side."""
    pairs = [(a, b) for a in near for b in far if ways != "in"] + [(b, a) for a in near for b in far if ways != "out"]
    began = now()
    cuts.append(pairs), set_links(), sleep(seconds), cuts.remove(pairs), set_links()
    note("cut", began, gws=near + (far if len(far) == 1 and far != [0] else []), pairs=pairs, ways=ways)


def term(*gws):
    began, leaving = now(), [(n, procs[n]) for n in gws]
    [it.terminate() for _, it in leaving]

    def wait(n, it):
        until(lambda: it.poll() is not None, 95)
        note("term", began, gws=[n], status=it.poll(), pid=it.pid)
        it.kill(), it.wait()

    together(*[lambda it=it: wait(*it) for it in leaving], spread=0)
    sleep(float(env("GAP", 0)))
    for n in gws:
        start(n)


def deploy(n, program=NEW, harm=None):
    began, old, new = now(), procs[n], launch(n, program, "--take-over")
    if harm:
        sleep(between(0, 0.08))
        victim = old if harm.endswith("old") else new
        if harm.startswith("pause"):
            victim.send_signal(signal.SIGSTOP), sleep(pick([0.05, 0.3, 1, 3])), victim.send_signal(signal.SIGCONT)
            note("pause", began, gws=[n])
        else:
            victim.kill(), victim.wait(), sleep(2)
    until(lambda: old.poll() is not None or new.poll() is not None, 30)
    procs[n] = new if new.poll() is None else old
    note("deploy", began, gws=[n], harm=harm, old=old.poll(), new=new.poll())
    if harm == "kill old" or procs[n].poll() is not None:
        note("kill", began, gws=[n], maybe=True)
    if procs[n].poll() is not None:
        start(n, "kept")


def reload(gap=0.3):
    for n in random.sample(ALL, COUNT):
        if n in ready:
            procs[n].send_signal(signal.SIGHUP)
        sleep(between(0, gap))


steps = 0


def roll():
    global steps
    if steps < 15:
        step, steps = ["add", "switch", "retire"][steps % 3], steps + 1
        sh(f"{NEW} keys roll keyring --step {step} 2>&1"), reload(), note("roll", step=step)


def together(*faults, spread=1.5):
    threads = [threading.Thread(target=it) for it in faults]
    for thread in threads:
        thread.start(), sleep(between(0, spread) * random.random())
    [it.join() for it in threads]


others = lambda *gws: [it for it in ALL if it not in gws]
some = lambda count: random.sample(ALL, count)
FAULTS = {
    "calm": lambda n: sleep(1),
    "nap": lambda n: pause(between(0.05, 0.7), n),
    "pause": lambda n: pause(pick([0.9, 1.2, 1.6, 2.5, 4, 8]), n),
    "kill": kill,
    "term": term,
    "cutoff": lambda n: cut(pick([0.5, 1.1, 2, 4, 9]), [n], others(n), pick(["both", "both", "in", "out"])),
    "unplug": lambda n: cut(pick([0.5, 1.1, 2, 4, 9]), [n], [0] + others(n)),
    "pair": lambda n: cut(pick([0.5, 2, 4, 9]), [n], [pick(others(n))], pick(["both", "in"])),
    "split": lambda n: cut(pick([1.2, 3, 9]), two := some(2), others(*two)),
    "rehash": lambda n: (withdrawn.add(n), sleep(1.2), withdrawn.remove(n)),
    "roll": lambda n: roll(),
    "termtwo": lambda n: term(*some(2)),
    "killall": lambda n: kill(*ALL, disk="kept"),
    "pauseall": lambda n: pause(pick([0.5, 1.2, 3]), *ALL),
    "deploy": deploy,
    "release": lambda n: (deploy(n, OLD), sleep(between(0, 2)), deploy(n)),
    "baddeploy": lambda n: deploy(n, harm=pick(["pause old", "pause new", "kill old", "kill new"])),
    "longcut": lambda n: cut(float(env("CUT", 70)), [n], others(n)),
    "longpause": lambda n: pause(float(env("PAUSE", 20)), n),
    "cutterm": lambda n: together(lambda: FAULTS["longcut"](n), lambda: (sleep(5), term(n)), spread=0),
    "cutkill": lambda n: together(lambda: cut(0.7, [n], others(n)), lambda: (sleep(0.6), kill(n, down=1)), spread=0),
}

try:
    net = spawn([f"{BIN}/history_net", str(COUNT)], stdin=subprocess.PIPE, stdout=open("net", "w"))
    until(lambda: f"hist{COUNT}:" in Path("/proc/self/net/dev").read_text())
    up = lambda n, address: (
        f"ip link set lo up; ip link set hist{n} txqueuelen 20000 up; ip address add {address}/32 dev hist{n}; ip route add default dev hist{n} src {address}; "
    )
    for n in ALL:
        holders[n] = spawn(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        assert until(lambda: os.readlink(f"/proc/{holders[n].pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        sh(f"ip link set hist{n} netns {holders[n].pid}")
        sh(up(n, f"10.2.{n}.2") + "ip address add 10.9.9.9/32 dev lo", n)
    sh(up(0, "10.0.0.2") + "ip route add local 10.64.0.0/10 dev lo")
    sh(f"{NEW} cert 2>&1; {NEW} keys create keyring 2>&1")
    base = [float(it) for it in env("LINKS", "0,0.1,0").split(",")]
    note("setup", mode=MODE, gws=ALL, name=NAME, seed=SEED, links=base, mbit=env("MBIT"), flags=env("FLAGS", ""))
    Path("list").write_text("".join(f"{n} 10.2.{n}.2:4433\n" for n in ALL))
    set_links()
    for n in ALL:
        start(n, "empty"), threading.Thread(target=watch, args=[n], daemon=True).start()
    if MODE == "cluster":
        assert until(lambda: all(get(n, "/healthz")[0] for n in ALL))
        sh(f"{NEW} cluster init 10.2.1.2:4433 --secret-file keyring")
    settle(), sleep(1)
    phones = spawn(
        [f"{BIN}/history_phones"],
        stdin=subprocess.PIPE,
        stdout=open("record", "w"),
        stderr=open("phones.log", "w"),
    )
    sleep(4)
    # All gateways share one CPU with so many busy loops.
    for _ in range(int(env("SQUEEZE", 0))):
        spawn(["taskset", "-c", str(max(os.sched_getaffinity(0))), "sh", "-c", "while :; do :; done"])
    for n in ALL:
        sh(f"cp -a state{n} old{n}")
    # In a scenario's name, commas separate the choices, and + joins faults that overlap on different gateways.
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline and phones.poll() is None:
        names = pick(NAME.split("_")[-1].split(",")).split("+")
        together(
            *[
                lambda name=name, n=n: FAULTS[name](int(env("VICTIM", n)))
                for name, n in zip(names, some(min(COUNT, len(names))) * 3, strict=False)
            ]
        )
        settle(), sleep(max(0, between(0, 2) + float(env("REST", 1))))
        for n in ALL:
            if procs[n].poll() is not None:
                note("died", gws=[n], status=procs[n].poll()), start(n)
    sleep(float(env("TAIL", 3)))
    phones.stdin.close()
    note("phones", status=phones.wait(120))
    sleep(float(env("AFTER", 0.7)))
    is_over = True
    sleep(0.6), net.stdin.close(), net.wait(5)
finally:
    for child in children:
        child.kill(), child.wait()
