# operator-14: an AF_XDP gateway with the documented locked memory could not be deployed

**Found.** By a model that tested the operator's tools, in 9 of 9 tries with 8 workers under 8 MiB.

**Cause.** Locked memory counts by user. A successor set up a trial ring to check its rights, while its predecessor held the whole limit.

**Fix.** The trial may lack memory if the successor's own limit has room for a ring. After the commit it waits for the memory as it does for
a queue.

**Rejected.** Asking for twice the memory in the manual, as the review proposed.

**Test.** `a_gateway_that_has_just_the_locked_memory_that_it_needs_can_be_replaced`, which needs root.

**Cost.** A start that lacks locked memory fails a second later.
