# votes-13: a gateway that a recovery did not list exited with a false reason

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** It had been deployed during the split, and blamed another gateway with its number.

**Cause.** The workers took any plan without their process for an expulsion.

**Fix.** It still exits, for the reason of [votes-8](votes-8-sides-meet.md), and says so.

**Test.** `a_gateway_that_a_recovery_does_not_list_exits_with_that_reason`, which failed before.

**Cost.** None.
