# Removing several gateways in a split gave two clusters for a second

**Found by** a model that tested the cluster's membership. About 40 confirmed messages were lost.

**Cause.** The shorter list counted at once, while the removed judges' leases still ran.

**Fix.** Old judges are retired 1.3 s after everybody knows the new ones, since [the judges in force change jointly](../one-cluster.md).

**Test.** `a_removal_in_a_split_does_not_outrun_the_leases_of_the_removed`. The script passes.

**Cost.** [The design](../one-cluster.md#tests-and-cost) has it. Nothing was timed.
