#!/usr/bin/env python3
"""A new gateway's first start is cut short, once by a full disk and once by SIGTERM on a slow one. Then all is well, and it starts again."""

from lab import *

set_up()
seeds = ["10.9.0.1:4433"]
found([Gateway(1, seeds)])
full, stopped = Gateway(2, seeds), Gateway(3, seeds)

sh("mkdir volume && mount -t tmpfs -o size=16m none volume")
full.dir = f"{TMP}/volume/state"
if not IS_CONTROL:
    subprocess.run("cat /dev/zero >volume/ballast", shell=True, stderr=subprocess.DEVNULL)
    need(full.start().process.wait(25) == 1, "the start on a full disk has not failed")
    say("full disk:", full.log().splitlines()[-1])
    os.remove("volume/ballast")

disk_fault(stopped, "delay_enter=200ms")
stopped.start()
need(
    until(stopped.is_ready if IS_CONTROL else lambda: os.path.exists(f"{stopped.dir}/cluster.redb"), 30, 0.005),
    "no first start",
)
time.sleep(0.05)
stopped.stop()
stopped.prefix = []
time.sleep(1)

failed = []
for cause, it in ("a full disk", full), ("SIGTERM", stopped):
    for attempt in range(3):
        it.start()
        if until(lambda: it.is_ready() or not it.is_running(), 20) and it.is_running():
            break
    else:
        failed.append(cause)
        say(f"after {cause}:", it.log().splitlines()[-1])
if failed:
    end(1, f"after {' and after '.join(failed)} in its first start, a gateway fails every later start on a sound disk")
end(0, "both gateways have joined")
