# After a change with a bystander down, losing two judges put everybody out

**Found by** a model that tested the cluster's membership. Nothing showed that state.

**Cause.** Seven of eight judges were needed until the whole list had been heard.

**Fix.** A plain majority of the old judges serves meanwhile, since [the judges in force change jointly](../one-cluster.md). The log and
`cluster_awaited` name the bystander.

**Test.** `a_change_that_waits_for_a_dead_bystander_names_it_and_still_bears_the_loss_of_three_judges`. In the script 0 of 11 are now out.

**Cost.** [The design](../one-cluster.md#tests-and-cost) has it. Nothing was timed.
