# Tasks that read their streams in order hung on a full budget

**Found by** the model that had just written [the cure of known-44](../waiting-for-memory.md), by reading it again, and by one that tested budgets (budgets-1). It was never released.

**How it showed.** 16 peers sent 12 streams each to tasks that read one stream to its end before the next. On a budget of 2 MiB they stood still, with no error.

**Cause.** A connection with bytes that its application could read was never lent memory beyond the budget. But those bytes held the credit that the first stream needed.

**Fix.** Only a connection whose streams are all complete, or that waits for our own turn, goes without.

**Test.** `tasks_that_read_their_streams_one_after_another_get_them_all`, which hung before.

**Cost.** On each worker, one connection of a paused application may fill its windows beyond the budget. Not timed.

The whole cure was later taken back, with this test.
