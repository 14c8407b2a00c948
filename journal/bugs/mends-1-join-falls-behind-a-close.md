# A turn's `join` or `finish` fell behind a queued close

**Found by** the tester of the recent fixes, a model. The fix of [tracks-1](tracks-1-turns-reorder-queued-calls.md) caused it. With a message, a post and
another thread's `close` in the queue, `Turn::join_with` and `Turn::finish` returned `Ok`. The stream then lacked its greeting, or its FIN.

**The cause.** Such a call waits for the post's turn. It joined the end of the queue, where the close had come first and refused it.

**The fix.** It goes ahead of the first close, in the batch or in the queue. A turn's close also waits for such a join.

**The test.** `a_turns_fin_or_join_that_waits_for_posts_still_goes_ahead_of_a_queued_close` failed before.

**The cost.** Only such a call searches the queue. It was not timed.
