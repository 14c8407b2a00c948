# A deploy that failed in its last step ended connections

**Found by** the tester of deploys on one machine, a model. In 9 of 45 deploys whose successor was paused and then killed, the old process served on, but ended
connections with "a call was lost in a take-over that failed".

**The cause.** The queues were sealed before the commit. Whoever was refused had been told that the connection was gone, so it had to be ended.

**The fix.** They are sealed only by the commit. What comes before it is applied here, or passes ([the design](../calls-in-a-take-over.md#the-queue)).

**The test.** `an_abandoned_take_over_refuses_no_call_and_ends_no_connection` failed before, for 23 of its 27 calls. It replaces
`a_connection_that_was_refused_a_call_ends_if_the_commit_never_comes`, which asserted the bug.

**The cost.** A message or a closure just before a commit ends its connection, where it used to get `Gone`.
