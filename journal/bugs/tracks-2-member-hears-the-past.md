# A member got, behind its greeting, what its own task had published before it joined

**Found by** a model that ran other testers' leads from outside.

**How it showed.** 99 of 100 members got that message.

**Cause.** A newcomer was seated at the log's head, ahead of its gateway's unconfirmed messages.

**Fix.** Its feed begins once [the queue](../one-queue-for-a-replica.md) has passed them.

**Test.** `a_member_gets_nothing_that_its_gateway_published_before_it_joined`, which failed before.

**Script.** That of tracks-2 passed 1 of 1, and its control passed 1 of 1.

**Cost.** In a busy room a greeting waits for a round trip to the home. Not timed.
