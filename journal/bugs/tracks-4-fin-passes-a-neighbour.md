# After a cut, a member got a clean FIN without what a neighbour had said 2 s before

**Found by** a model that ran other testers' leads from outside.

**How it showed.** 40 of 40 members lacked the message after a cut of 3.2 s.

**Cause.** Entries were sent again in the order of their senders, so the older seat's end came first.

**Fix.** [One queue](../one-queue-for-a-replica.md).

**Test.** `a_fin_follows_what_a_neighbour_said_before_it_although_both_are_sent_again`, which failed before.

**Script.** That of tracks-4 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Not timed.
