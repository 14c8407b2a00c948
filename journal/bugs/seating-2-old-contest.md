# seating-2: a second cancelled join replaced the tablet

**Found by** a model that tested the fixes to seats.

**How it showed.** A phone joined a room and cancelled that, in each of two tunnels. The second join threw the player's tablet out.

**Cause.** A connection remembered a contest by its room alone, so the next call of `join` passed with it.

**Fix.** Only the same membership names a contest, and entering uses it up. A repeated first join whose seat another device has taken meanwhile now ends as replaced, where it took the seat back.

**Test.** `the_contest_of_a_cancelled_join_does_not_pass_for_the_next` in `moorline-rooms/tests/server/seats.rs`, and `a_repeated_first_join_does_not_take_its_seat_back_from_the_next_device` in the ledger's.
