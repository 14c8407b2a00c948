# trails-5: history for ever was less than the default

**Found by** a model that followed earlier testers' leads.

**How it showed.** With `time_min` at `u64::MAX`, a phone that was away for 3 s got a gap.

**Cause.** The links' slack was added to that limit, and the sum wrapped. So did the time of a move's hold.

**Fix.** Both sums saturate. It costs nothing.

**Test.** `so_does_a_move_where_history_is_kept_for_ever` in the ledger's tests has the hold's sum.
