# ledges-10: a backlog of late posts resets a reader that keeps up

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** Over 16 MiB of late posts reset a reader that kept up.

**Cause.** The log is read into the queue with no regard for its bound. Behind that, a stream's backlog excuses at most 16 MiB. Both ends get an error.

**What failed.** I exempted late posts from the queue's bound, up to half of the memory budget. The test still failed, at the backlog's bound. Lifting that too would let a slow
reader hold the whole budget, since nothing tells a burst from a steady relay by the time it is applied. So I undid it.

**What we had guessed a cure needs.** That the log be read as each stream drains, which an ending cannot wait for. We then argued that it is a limit, and a second reader refused that.

**Fix.** The log does tell a burst from a steady relay: by how much of it is unread when it is read. Each late post is excused up to that amount, or 16 MiB if that is more. Those bytes were in memory already, and the log gives them up.
The queue does not count late posts until all queues hold half of the budget, which is the log's own bound.

**Tests.** `a_backlog_of_20_mb_of_late_posts_reaches_a_reader_that_keeps_up` was expected to fail. `late_posts_that_outrun_their_reader_reset_its_stream_before_they_hold_more_than_a_burst` holds the steady relay to its bound.
