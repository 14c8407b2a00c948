# votes-12: `recover` said that voters with failed disks could elect a leader

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** Two of three voters failed every sync and kept serving. `recover` refused, and `status` showed them voting.

**Cause.** An answer counted as a vote.

**Fix.** `recover` and `status` ask each gateway whether it can vote. That is a new question, which 0.3.0 declines, and such a gateway counts as before. A voter whose disk is stuck also answers no Raft call, since its heartbeats kept a useless leader in place.

**Test.** `voters_whose_disks_have_failed_are_lost_although_they_answer`, which failed before.

**Cost.** None.
