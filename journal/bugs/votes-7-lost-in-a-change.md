# votes-7: `recover` refused a cluster whose voters were lost during a change

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** A cluster grew to three, and the two new voters were lost with their disks. `recover` said that most voters answer.

**Cause.** It counted the last configuration that was applied and not joint. Raft goes by the last that is logged, and by both of its halves.

**Fix.** Each gateway tells its logged configuration, and `recover` refuses only if every half of the newest has a majority that can vote.

**Test.** `voters_that_are_lost_at_any_step_of_a_change_can_be_recovered_from`, which failed before.

**Cost.** None.
