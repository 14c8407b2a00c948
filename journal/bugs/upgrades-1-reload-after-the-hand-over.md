# upgrades-1: a gateway confirmed a reload after it had handed over

**Found by** a model that tested the operator's tools.

**How it showed.** With a full state directory, the old process logged "handed over" and then "reloaded", and the serving gateway never had the new secret: 6 of 6. With room on the disk, that SIGHUP was dropped without a word.

**Cause.** The successor reads the files once more after the commit. The old process answered SIGHUP until it heard of the hand-over, which waits for the hints' disk, and ignored it in its last second.

**Fix.** A reload reads the files, and then waits while the service is paused. The pause begins before the commit, and ends only if that fails. So what is confirmed was read before the successor's last reading.
Any later SIGHUP is passed on to the successor. If that is in another PID namespace, the log says "reload refused", as it now does in a drain.
`ddf82da` as the successor reads only at its start, so a reload that was confirmed since the successor's process began is passed on too.

**Rejected.** Telling the application before leaving the hints, as the finder proposed, only narrows the window: the successor serves before its last message has arrived. The first test holds that message back.

**Tests,** in `moorline-cli/tests/operations/take_over/reloads.rs`. `a_reload_after_the_successor_has_read_its_files_is_passed_on_and_not_confirmed` and `a_reload_that_is_sent_to_a_gateway_that_has_handed_over_reaches_its_successor` failed before.
The finder's script ends with both secrets in force, 6 of 6.

**Cost.** A reload waits for a freeze. A successor may reload once for nothing. A program other than the gateway that takes over from it must catch SIGHUP.

**Left.** A SIGHUP in the old process's last moments, between its last look and its exit, is lost as one to a process that has gone is. It is not confirmed.
