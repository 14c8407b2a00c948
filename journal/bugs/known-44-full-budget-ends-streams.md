# A full memory budget ends established streams

**Found by** a model's load tests of the scheduler, and by one that reviewed the budget.

**How it showed.** A surge, or an application that pauses, fills the budget. Streams are then stopped, and connections end with INTERNAL_ERROR.

**Cause.** Credit has nothing to do with memory, so the budget is kept by ending its largest holders. That did not ask whom their bytes waited for.

**Fix, for the surge.** [What waits for the worker is not counted](../our-own-backlog.md) when streams are ended. [An earlier cure](../waiting-for-memory.md) made streams stall, and was taken back.

**Tests.** `a_surge_that_fills_the_budget_stops_no_stream_and_is_all_answered`, `a_surge_ends_no_connection_whose_whole_window_waits_for_its_turns` and `posts_that_pile_up_in_our_pause_reset_no_stream_and_end_no_paused_reader`
failed before. `peers_that_leave_gaps_on_a_late_worker_pass_the_budget_by_half_at_most_and_only_while_it_is_late` and `bytes_that_wait_for_a_receive_rate_stay_within_the_budget` hold the bound.

**Cost.** An overloaded gateway can hold half a budget more, beside 16 KiB for each connection. Past three quarters, each review reads the streams of the connections that hold over 2 KiB. That was not timed.

**Still open.** An application that leaves a budget's worth unread loses connections. `senders_wait_before_any_unread_byte_goes_for_memory` is expected to fail.

**Since then.** [The backlog stays with its senders](../places-and-backlogs.md#our-own-backlog), and needs no half budget more.
