# One cut link failed new rooms on every gateway

**Found by** a model that tested rooms. 22 of 100 gave code 3 on a gateway that reached everybody.

**Cause.** An inquiry needs a link to every member, and two members could be cut from each other. K26's losses in a cut, and L30's dead idle link,
need such a cut too.

**Fix.** Links and envelopes take [a detour through a judge](../detours.md).

**Test.** `one_cut_link_costs_no_member_and_no_new_room_even_after_a_deploy`, and the rest of `detours.rs`. In the script 100 of 100 joins are now
greeted.

**Cost.** [The design](../detours.md#cost-and-limits) has it. Nothing was timed.
