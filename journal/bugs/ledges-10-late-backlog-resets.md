# ledges-10 (open): a backlog of late posts resets a reader that keeps up

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** Over 16 MiB of late posts reset a reader that kept up.

**Cause.** The log is read into the queue with no regard for its bound. Behind that, a stream's backlog excuses at most 16 MiB. Both ends get an error.

**What failed.** I exempted late posts from the queue's bound, up to half of the memory budget. The test still failed, at the backlog's bound. Lifting that too would let a slow
reader hold the whole budget, since nothing tells a burst from a steady relay by the time it is applied. So I undid it.

**What a cure needs.** The log would have to be read as each stream drains. But an ending must fetch all of it at once, or wait, and waiting is what [broke the fence](freezes-1-to-7-the-fence.md).

**Tests.** `a_backlog_of_20_mb_of_late_posts_reaches_a_reader_that_keeps_up` is expected to fail. Its control, in which the log is read as it grows, passes.
`late_posts_past_half_of_the_memory_budget_reset_their_stream_through_a_log_too` demands the old process's bound with a log, and passes.

**Since then** it is argued to be [a limit](../limits-of-take-overs.md).
