# One task's messages to a cluster group arrived as 0, 2, 4, 1, 3, 5

**Found by** a model that ran other testers' leads from outside.

**How it showed.** 100 of 100 listeners got them out of order.

**Cause.** A gateway sent by seat, and the task published through two.

**Fix.** [One queue](../one-queue-for-a-replica.md).

**Test.** `one_tasks_messages_keep_their_order_whoever_publishes_them_and_its_fin_follows_all`, which failed before.

**Script.** That of tracks-3 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Not timed.
