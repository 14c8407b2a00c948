#!/usr/bin/env python3
"""Two of three voters' disks begin to fail every sync. The gateways keep serving, as promised. The operator tries to mend the cluster.

The control kills those two instead.
"""

from lab import *

set_up()
seeds = [f"10.9.0.{index}:4433" for index in range(1, 5)]
*gateways, new = [Gateway(index, seeds) for index in range(1, 5)]
cluster_id = found(gateways)
sound, *failing = gateways
for it in failing:
    tasks = f"/proc/{it.process.pid}/task"
    [thread] = [task for task in os.listdir(tasks) if "cluster-disk" in open(f"{tasks}/{task}/comm").read()]
    fault = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO"]
    it.kill() if IS_CONTROL else subprocess.Popen(["strace", "-qq", "-o", "/dev/null", *fault, "-p", thread])
time.sleep(1)
# Any change makes them write.
new.start()
need(
    IS_CONTROL or until(lambda: all(it.metric("cluster_can_vote") == 0 for it in failing), 15),
    "the disks have not failed",
)
need(until(lambda: sound.status()["leader"] is None, 10), "it still has a leader")
time.sleep(8)
say("status: %d\n%s" % cluster("status", sound.address))
say(sound.log().splitlines()[-1])
code, text = cluster("recover", sound.address, "--cluster", cluster_id)
is_false = "so they can elect a leader" in text and sound.status()["leader"] is None
end(int(is_false), f"recover says: {text}")
