# A link whose path narrowed hung its rooms for a minute

**Found by** a model that tested the cluster's membership. Members had no message and no error.

**Cause.** Any packet counted as an answer, and ACKs and beats still passed.

**Fix.** A link also counts probes while it loses packets and none of its bytes is acknowledged. It takes [a detour through a judge](../detours.md) if
one is wide enough, and ends if not. A gateway whose paths to its judges are narrow goes out.

**Test.** `a_gateway_whose_every_path_is_too_narrow_ends_its_links_and_stays_out_until_that_heals`.
In the script 0 of 100 members now hang. That test was not run against the code before.

**Cost.** [The design](../detours.md#cost-and-limits) has it. Nothing was timed.
