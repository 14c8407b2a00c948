# Two low newcomers and a rolling restart gave two clusters in a split

**Found by** a model that tested the cluster's membership. Over 3,000 deliveries of confirmed messages never came.

**Cause.** Only a gateway that reloaded knew the former judges. Once all new judges had started with the list, five of them were enough.

**Fix.** A process learns the judges in force from its siblings, and [the judges in force change jointly](../one-cluster.md).

**Test.** `new_judges_that_have_all_started_with_the_list_still_need_the_old_ones`. The script now gives one cluster of 15 and no loss.

**Cost.** [The design](../one-cluster.md#tests-and-cost) has it. Nothing was timed.
