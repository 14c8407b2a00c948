# `Member::finish` in the freeze was lost

**Found by** the tester of deploys on one machine, a model. 41 of 45,988 streams got all their bytes and then no end, on a live connection.

**The cause.** Groups are saved before their members' connections. A member that finished in between changed only the roster. If it was blocked, it
queued nothing that the last records could have seen.

**The fix.** In a group that has been saved, `finish` also queues `Operation::Left`, which passes like any plain call. So do a member's reset and drop.
The successor ends the stream whether or not a handler has brought the member back. A group that owes nothing but an end now has a record too.

**The test.** `an_accepted_call_takes_effect_once_whichever_step_of_a_take_over_it_meets` finishes a member that is behind, and one that is not, at each step.

**The cost.** None outside a take-over.
