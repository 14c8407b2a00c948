# votes-5: an old gateway felled a cluster that was recovered from a backup

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** It told the only voter that its disk was old, and that erased the recovered log.

**Cause.** Counts of promises outlived the group that they were made to.

**Fix.** A gateway forgets them when it makes or follows a recovery. A new disk ID for the founder would have spared only that one voter.

**Test.** `promises_from_before_a_recovery_condemn_none_of_its_voters`, which failed before.

**Cost.** None. A returning gateway of 0.3.0 still has the fault.
