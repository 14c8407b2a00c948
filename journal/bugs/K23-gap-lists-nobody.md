# K23: a gap in an ended seat listed no players

**Found by** a model that recorded rooms under faults.

**How it showed.** A session whose seat had ended meanwhile got a gap with an empty list. And a gap that covers a refusal makes earlier messages unknown.

**Cause.** The list was made only for a replay that reaches the head, and WELCOME names only the last refusal.

**Fix.** The list is worked back from the head to the seat's end, if the history still reaches that far. The second half is open, and the manual states it. It needs a new frame in every client, and each seat's refusals in the replicated state.

**Test.** `a_gap_in_a_seat_that_has_ended_lists_who_was_present_at_its_end` in the ledger's `tests/seats.rs`, which failed before.
