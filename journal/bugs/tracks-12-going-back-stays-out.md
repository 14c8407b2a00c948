# Going back from a failed change of the list left everybody out

**Found by** a model that followed up other testers' leads. Six of eight judges answered, as before the change.

**Cause.** The change forgot that a majority had been enough, and only the dead judges could have said so again.

**Fix.** A list that not everybody has had changes nothing, since [the judges in force change jointly](../one-cluster.md).

**Test.** `going_back_from_a_change_that_dead_judges_held_up_puts_nobody_out`. The script passes.

**Cost.** [The design](../one-cluster.md#tests-and-cost) has it. Nothing was timed.
