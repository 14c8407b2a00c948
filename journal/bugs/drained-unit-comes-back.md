# A drained gateway came back

**Found.** By a review of the manual under a real systemd. SIGTERM drained the gateway, and the unit started it again. The manual's next
step gives a replacement the same `--id`, so two gateways would have reset each other's phones.

**Cause.** Status 0 meant both "drained" and "replaced". If a successor is killed before systemd has read `MAINPID`, the old process is still
the main one, and its 0 left the unit stopped. [That fix](around-the-commit.md) was `Restart=always`, which cannot tell the two apart either.

**Fix.** A gateway that has named its successor to systemd exits with 75. systemd ignores that status unless the name did not take, and then
it is right to restart. The unit has `Restart=on-failure` again. Without `NOTIFY_SOCKET` the status stays 0.

**Rejected.** Writing `systemctl stop` in the manual alone: SIGTERM is documented as the drain, and other tools send it. A status of its
own for a drain, with `RestartPreventExitStatus`: every other supervisor takes that for a failure. Looking whether the successor lives before
the exit: it may have been replaced in turn, or die just after.

**Test.** `a_reload_under_systemd_names_the_new_main_process_before_the_old_one_ends` checks the status and the unit's line. Under a private systemd:

| program and unit | after SIGTERM | successor killed while systemd was stopped |
|---|---|---|
| `Restart=always` | serves again | not run |
| 0.1.0, `Restart=on-failure` | not run | stays down |
| now | stays down | restarted once, and echoes |

**Its kin in the manual.** Each procedure was read against today's program.

| procedure | what had been left behind |
|---|---|
| "Send each SIGHUP" | The unit's reload had become a deploy, and a plain `systemctl kill` signals the `--detach` command too. The manual has the command now. |
| Another supervisor | One that restarts after any exit starts the old gateway again after each deploy, on an address in use. |
| A lost machine, and a drain | An enabled unit comes back at the next boot with its old `--id`. |
| Going back to builds before 0.1.0 | Those take-overs are refused now. |
