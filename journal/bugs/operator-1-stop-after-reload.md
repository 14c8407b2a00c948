# operator-1: after a reload, `systemctl stop` killed the gateway

**Found.** By a model that tested the operator's tools, under systemd 252. In 13 of 14 stops no phone was told, and all timed out 30 s
later.

**Cause.** The successor was named as the main process while it was the child of the `--detach` command. systemd takes such a process for
alien, and does not wait for it after SIGTERM.

**Fix.** `--detach` starts a go-between, which starts the gateway and ends. The gateway waits until the command has reaped that, so it is
systemd's child before anybody names it.

**Rejected.** Forking twice in `pre_exec` needs `unsafe`. Waiting for the end of a pipe that the go-between holds is too early, since
descriptors close before children are reparented.

**Test.** `a_detached_successor_is_an_orphan_before_anybody_can_name_it_to_systemd`. The finder's script, under a real systemd, now drains
200 of 200 phones in each of 5 stops.

**Cost.** `--detach` can no longer say which signal killed a gateway that did not start. A roll-back runs the old program's `--detach`, and
so brings the fault back.
