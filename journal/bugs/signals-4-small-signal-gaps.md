# signals-4: a reload was lost without /proc/uptime, and SIGHUP ended `--detach`

**Found by** a model that tested the fixes to signals, rebinds and deploys. The first is a gap in [upgrades-1](upgrades-1-reload-after-the-hand-over.md)'s fix, and the second in [upgrades-2](upgrades-2-detached-deploy-not-called-off.md)'s.

| How it showed | Cause | Fix |
|---|---|---|
| With /proc mounted `subset=pid`, a reload in a roll-back to `ddf82da` was confirmed, and the old certificate was served: 3 of 3. | An uptime that could not be read counted as no reload. | If that or the successor's start is unknown, the reload is passed on. |
| `systemctl kill -s HUP` made `systemctl reload` fail, although the main process was replaced: 2 of 2. | The `--detach` command caught only SIGINT and SIGTERM. | It ignores SIGHUP, so its status is the deploy's. |
| A SIGHUP to a `ddf82da` that had just handed over was lost, against the manual: 3 of 3. | That is `ddf82da`'s own code. | None. The manual lists it among the limits of version 1. There is no test. |

**Rejected.** Reading the boot clock without /proc would leave the same hole where the successor's start cannot be read.

**Tests.** `a_reload_during_a_take_over_is_passed_on_where_proc_has_no_uptime` and `a_detached_deploy_succeeds_though_its_command_gets_sighup` failed before. The first needs the right to mount, and skips without it. None covers an unreadable start.
In the finder's scripts the new certificate is now served, 3 of 3. `systemctl reload` succeeds with a new main process, 2 of 2, and SIGTERM still calls it off. No phones were connected in that rerun.

**Cost.** Without those times, a successor reloads once for nothing if its predecessor has ever reloaded.

**Left,** by reading. SIGHUP still ends the go-between, or a gateway that has yet to catch it, in their first milliseconds. The command then fails. If the signal reaches the go-between alone, between starting the gateway and naming it, the deploy still goes on.
