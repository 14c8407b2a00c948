# A member's FIN overtook a message that its own task had published

**Found by** a model that tested groups from outside.

**How it showed.** 99 or 100 of 100 winners got a clean FIN and never the game's result.

**Cause.** A gateway sent by seat, not in the order of publication.

**Fix.** [One queue](../one-queue-for-a-replica.md). A finished member also stays on its gateway until the earlier messages have come back, since its next gateway could send its end first.

**Test.** `one_tasks_messages_keep_their_order_whoever_publishes_them_and_its_fin_follows_all`, `a_fin_follows_what_a_neighbour_said_before_it_although_its_member_moves_to_a_quicker_link`. Each failed before.

**Script.** That of rooms-9 passed 1 of 1, and its control passed 1 of 1.

**Cost.** 16 bytes for each unconfirmed message. Not timed.
