# Past half of the budget, a cluster room's first nine publishers shut out the others

**Found by** a model that tested groups from outside.

**How it showed.** 22 of 31 publishers stood still for over 5 s, the longest for all 20.

**Cause.** A full replica woke all its waiters in the order of their seats, and kept room for none.

**Fix.** They are woken in the order of their arrival, as many as there is room for, and each is let in once.

**Test.** `publishers_that_wait_for_a_full_replica_get_in_one_after_another`, which failed before.

**Script.** That of rooms-7 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Each woken publisher can pass the limit by one message. Not timed.
