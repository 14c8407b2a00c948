# engine-4: a suspend of over 30 s made a failover leave its healthy server

**Found by** a model that tested the C interface and hosted drivers.

**How it showed.** 10 of 10 games woke to join the second gateway, away from their partners.

**Cause.** Every end began a round at the next server.

**Fix.** A timeout or a reset begins the round at the same server, if the client was away for half of the idle timeout.

**Test.** `a_failover_that_has_slept_through_its_idle_timeout_goes_back_to_the_same_server`, which failed without the fix. The finder's script passed in one run, as did its control: 10 of 10 were back on the first gateway.

**Cost.** One `dial_timeout`, if that server has died meanwhile. It was not timed.
