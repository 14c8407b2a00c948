# upgrades-2: Ctrl-C did not call off `--take-over --detach`

**Found by** a model that tested the operator's tools.

**How it showed.** The command died by the signal and printed no process ID, and its orphan took over all the same: 3 of 3.

**Cause.** The gateway has a process group of its own, and the command neither caught nor passed on signals.

**Fix.** The go-between tells the command the gateway's process ID. On SIGINT or SIGTERM the command sends that SIGUSR1, and goes on waiting, so its status says what happened.
SIGUSR1 ends a detached gateway for as long as its predecessor can serve on, and does nothing later.

**Rejected.** Passing on the signal itself would drain every phone if it came just after the commit. Ending the gateway whenever the command dies would let a dropped terminal call a deploy off.

**Tests.** `a_detached_deploy_that_is_told_to_stop_while_it_waits_is_called_off` and `a_detached_deploy_that_is_told_to_stop_too_late_succeeds_and_drains_nobody`. Both failed before.
In the finder's script the command ends with 1 and the old gateway serves on, 3 of 3.

**Cost.** The command has a second thread. SIGKILL still leaves the deploy to go on, and a roll-back runs the old program's `--detach`.
