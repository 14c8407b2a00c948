#!/usr/bin/env python3
"""K24. A sole voter answers `cluster remove`, and is killed. Then one bit changes in a page of `cluster.redb` that it has
just written, for each such page in turn. It passes if every start is refused, or knows all that an undamaged one knows.
The control changes no bit."""

import shutil

from lab import *

voter, other = found(2)
if not voter.metric("cluster_is_leader"):
    voter, other = other, voter
identity, number = voter.status()["cluster"], other.number()
other.kill()
need(until(lambda: is_whole(voter, 1), 20, 0.3), "the copies are not repaired")
time.sleep(2)
# A slow disk lets the kill come between two commits.
slow = [
    "strace",
    "-f",
    "-qq",
    "-o",
    "syncs",
    "-e",
    "trace=pwrite64,fdatasync",
    "-e",
    "inject=pwrite64:delay_enter=30ms",
]
started.append(subprocess.Popen([*slow, "-p", str(voter.process.pid)]))
time.sleep(1)
file = f"{voter.dir}/cluster.redb"
before = open(file, "rb").read()
code, text = cluster("remove", voter.address, number, "--cluster", identity)
voter.kill()
need(code == 0, text)
say(text, "after", open("syncs").read().count("fdatasync("), "syncs")
after = open(file, "rb").read()
shutil.copytree(voter.dir, "crashed")


def restart(flipped):
    """The numbers that it lists, or None if it refuses to start."""
    shutil.rmtree(voter.dir)
    shutil.copytree("crashed", voter.dir)
    if flipped is not None:
        with open(file, "r+b") as it:
            it.seek(flipped)
            it.write(bytes([after[flipped] ^ 1]))
    voter.start()
    until(
        lambda: (
            voter.is_ready()
            or not voter.is_running()
            or (voter.get("/healthz")[0] and voter.metric("cluster_is_leader"))
        ),
        10,
    )
    if not voter.is_running():
        return None
    time.sleep(0.5)
    status = need(until(lambda: (it := voter.status()) and it["leader"] and it, 10), "it neither leads nor exits")
    voter.kill()
    return sorted(it["number"] for it in status["gateways"])


whole = restart(None)
need(whole and number not in whole, f"an undamaged start lists {whole}")
pages = [
    at
    for at in range(4096, len(after), 4096)
    if after[at : at + 4096] != before[at : at + 4096] and any(after[at : at + 4096])
]
outcomes = [restart(None if CONTROL else at + 8) for at in pages[:24]]
say(*zip(pages, outcomes))
forgot = sum(it is not None and it != whole for it in outcomes)
verdict(
    bool(forgot),
    f"of {len(outcomes)} damaged pages, {outcomes.count(None)} stopped the start, and after {forgot} it started without the confirmed `remove`",
)
