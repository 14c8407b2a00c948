# runbooks-5 and mends-3: a cluster that stopped as a whole lost its last messages

**Found by** the testers of the runbooks and of the latest fixes, both models.

**How it showed.** SIGTERM to all five gateways reset 100 of 100 members, and 26 acknowledged messages were never heard. Once exits waited for what was owed, the last
gateways hung instead. So did a lone gateway that was given a new room's message as it drained.

**Cause.** A gateway that leaves is no home. With all leaving there was none, so no log could begin or be found. And logs counted as handed over, so an empty gateway
exited with the others' rooms, and with its vote.

**Fix.** While every member of the view is leaving, all serve as homes again, after a new inquiry. Each then stays until all the others have said that they have finished.

**Tests.** `when_all_gateways_stop_the_empty_ones_stay_for_the_others_rooms` failed before. `a_lone_gateway_that_drains_is_still_home_to_a_new_room` was written after the fix.

**The script** `runbooks/stopping-all-drops-rooms` failed before, and passes with its control: no reset and no message unheard.
`mends/last-gateway-homes-no-room` passes with its control too.

**Cost.** Such gateways all exit with the slowest, up to a second after it has finished. One of 0.2.0 waits for nobody.
