# A dial that began just after a pause lasted as much longer

**Found by** sweeps of fresh seeds: `--cluster` 7200000821 and 7300000167.

**How it showed.** A gateway that had been paused for 14 s was still dialling a dead sibling 11 s later, where a dial fails in 2.

**Cause.** A dial's time does not run while its first step waits for this end. The whole absence was added, even to a dial whose time began after it. A phone's dial after a suspend was alike.

**Fix.** No more is added than the dial has lasted.

**Test.** `a_dial_that_begins_after_a_long_pause_fails_in_its_usual_time` plays both seeds, which failed before.

**Cost.** None.
