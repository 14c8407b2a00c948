#!/usr/bin/env python3
"""Two of three voters are backed up under 0.3.0, whose programs are in $OLD_BIN. All are stopped, upgraded and started.
Both are then restored while the third is paused. It passes if they elect no leader without it.
In the control the backups are taken under the new release."""

import shutil

import lab
from lab import *

if not CONTROL:
    lab.MOORLINE = need(os.environ.get("OLD_BIN"), "OLD_BIN must name the programs of 0.3.0") + "/moorline"
third, *restored = gateways = found(3)
for it in restored:
    it.pause()
    shutil.copytree(it.dir, f"{it.dir}.backup")
    it.wake()
for it in gateways:
    it.process.terminate()
need(until(lambda: not any(it.is_running() for it in gateways), 60), "they do not stop")
lab.MOORLINE = f"{BIN}/moorline"
for it in gateways:
    it.start()
need(until(lambda: all(it.is_ready() for it in gateways) and is_whole(third, 3), 40, 0.3), "the cluster is not back")
for it in restored:
    it.kill()
    shutil.rmtree(it.dir)
    shutil.copytree(f"{it.dir}.backup", it.dir)
third.pause()
for it in restored:
    it.start()
has_led = until(lambda: any(it.metric("cluster_is_leader") for it in restored), 10)
time.sleep(3)
third.wake()
time.sleep(8)
verdict(
    bool(has_led),
    f"the restored voters led without the third: {has_led}. {sum(not it.is_running() for it in restored)} of them then exited",
)
