# After a shutdown, `Publisher::confirmed` hung for a minute

**Found by** a model that tested groups from outside.

**How it showed.** `GroupLost` came after 59.6 s.

**Cause.** Replicas stopped only when the server was dropped, so a shutdown counted as a cut.

**Fix.** A shutdown wakes all who wait, and `confirmed` gives `GroupLost`. `publish` gives `Full` from then on, so nothing is accepted in vain. `publish_waiting` has no error to give, and returns.

**Test.** `a_shutdown_ends_the_wait_for_a_confirmation_and_nothing_is_accepted_after_it`, which failed before.

**Script.** That of rooms-12 passed 1 of 1, and its control passed 1 of 1.

**Cost.** One more look at the endpoint for each message. Not timed.
