# rollouts-5: restarting a leader with the fastest disk left no leader

**Found by** a model that tested deploys.

**How it showed.** Two of three disks took 300 ms for a sync, and the third gateway, which led, was stopped. There was no leader after 232 s.

**Cause.** That of [rollouts-6](rollouts-6-one-slow-disk.md). The leaver also won the lead back, since its deference was a multiple of its own short sync.

**Fix.** The same, and a gateway that passes the lead on stays out of elections for at least 3 s.

**Test.** `a_fast_leader_passes_the_lead_to_slow_voters`. It failed before, and with syncs of 600 ms also without the 3 s.

**Cost.** If the heir dies just then, and only the leaver could win, the election is 3 s late.
