# An empty post gave `Gone` while posts still followed

**Found by** the tester of deploys on one machine, a model. A relay that drops its poster at `Gone` would have lost the rest.

**The cause.** An empty post queues nothing, and asked only whether the slot was open. One that has passed is closed too.

**The fix.** It gives `Ok` for as long as a post would follow the connection.

**The test.** "post nothing" in `an_accepted_call_takes_effect_once_whichever_step_of_a_take_over_it_meets`.

**The cost.** None.
