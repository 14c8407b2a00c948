# backend-2: a player entered a match that was closed after she had joined

**Found by** a model that tested a game's backend.

**How it showed.** Her first welcome was lost, the match was closed, and her repeated JOIN entered the dead match.

**Cause.** That of [backend-1](backend-1-first-welcome-lost.md).

**Fix.** The repeat finds its ended seat, and gets the replay and END. A phone of 0.3.0 still enters, since nothing tells its repeat from a new `join`.

**Test.** `a_repeated_first_join_learns_of_a_close_or_a_kick` in the ledger's `tests/seats.rs`, which failed before.
