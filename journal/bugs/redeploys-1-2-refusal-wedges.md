# redeploys-1 and redeploys-2: refusing data for memory wedged honest senders

**Found by.** A model that tested the fixes to the take-over and the budget.

**How it showed.** With the starts of messages holding 94% of the budget, 960 of 960 streams hung for good. With longer messages,
61 of 240 were ended as half messages. The release before passed both.

**Cause.** Our first fix of [K3](K3-unread-bytes-evicted.md) left packets unacknowledged, past seven eighths of the budget, if
they added to a stream's unread bytes. But a handler leaves the start of a message unread, and only its rest frees the memory. The
simulator had also shown that a refusal stalls the stream's siblings, and we had loosened its rules for that.

**Fix.** The refusal is undone, and the simulator's rules are as they were.

**Rejected, and wrong guesses.** The transport cannot tell a handler that waits for more from one that has paused. Refusing only
where credit is deferred might work for the async handles, but they return credit in batches, so a reader that has taken
everything could wedge in the same way. That was not tried.

**Test.** `messages_whose_starts_nearly_fill_the_budget_are_let_through_to_their_ends` in
`moorline-core/tests/streams/pressure.rs`.

**Cost.** Nothing slows a sender before its unread bytes end its connection.
