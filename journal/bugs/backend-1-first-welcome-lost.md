# backend-1: a player whose first welcome was lost missed messages with no gap

**Found by** a model that tested a game's backend.

**How it showed.** The room heard Ada join and dealt. Her welcome was lost, and her repeated JOIN entered after the deal.

**Cause.** Each JOIN with `first` made a new seat at the head.

**Fix.** A JOIN's attempt names its call of `join`, and a seat of the same call is resumed. A phone of 0.3.0 names none, so its repeat resumes a seat that is live and has said nothing. [The design](../one-seat-for-a-join.md) has the options and the costs.

**Test.** `a_repeated_first_join_hears_all_since_it_was_announced` and the two after it, in the ledger's `tests/seats.rs`. All failed before.
