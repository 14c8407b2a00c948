# Newcomers that were cut off formed a second cluster (K7, W5)

**Found by** the model that wrote the rules for growth. A model that reviewed weakened tests then noted that its test passed by asserting two homes.
Growing a cluster of one did the same.

**Cause.** A first start overlooked up to half of its list, which could be a running cluster.

**Fix.** A first start hears every listed gateway, and [the judges in force change jointly](../one-cluster.md).

**Test.** `any_number_of_newcomers_that_are_cut_off_form_no_cluster_of_their_own`, and the second half of each `--cluster` seed. There is no script.

**Cost.** [The design](../one-cluster.md#tests-and-cost) has it. Nothing was timed.
