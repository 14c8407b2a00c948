# A full memory budget ends established streams

**Found by** a model's load tests of the scheduler, and by one that reviewed the budget.

**How it shows.** A surge, or an application that pauses, fills the budget. Streams are then stopped, and connections end with INTERNAL_ERROR.

**Cause.** Credit has nothing to do with memory, so the only way to keep the budget is to end its largest holders.

**Still open.** [A cure](../waiting-for-memory.md) passed its tests and made streams stall, so it was taken back.

**Tests.** `senders_wait_before_any_unread_byte_goes_for_memory` and `a_surge_that_fills_the_budget_stops_no_stream_and_is_all_answered` are expected to fail.
