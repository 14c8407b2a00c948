# A full memory budget ended established streams

**Found by** a model's load tests of the scheduler, and by one that reviewed the budget.

**How it showed.** A surge, or an application that paused, filled the budget. Streams were then stopped, and connections ended with INTERNAL_ERROR.

**Cause.** Credit had nothing to do with memory, so the only way to keep the budget was to end its largest holders.

**Fix.** Peers wait: [the design](../waiting-for-memory.md). Since nobody can now pass the budget with gaps, those beyond one window no longer keep newcomers out, which cures the reconnecting peer of known-31.

**Tests.** `senders_wait_before_any_unread_byte_goes_for_memory`, `a_surge_that_fills_the_budget_stops_no_stream_and_is_all_answered`, six in `streams/full_budget.rs`, and
`a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out`. All failed before. `unread_bytes_stay_although_a_charge_passes_the_budget` replaces a test that demanded the end.

**Cost.** In the design's entry. CPU was not timed.
