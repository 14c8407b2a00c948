# radios-4: an outage that ended in a reset cost a failover its healthy gateway

**Found by** a model that tested the clients' fixes. After 30.4 s with no network and a list of twenty, 12 of 12 listeners stayed at the sixteenth server.

**Cause.** [radios-2's fix](radios-2-outage-ends-in-mid-round.md) counted only the phone's own timeout. A listener's gateway times out first, and resets it.

**Fix.** Every kind of expiry counts.

**Test.** `so_does_one_that_a_reset_tells_of_its_servers_timeout_before_its_own` failed without it. The finder's script was not run again.

**Cost.** A phone that was cut off while its gateway restarted returns to that one.
