# seating-7: `moorline room` exited with 0 at a signal before it had entered

**Found by** a model that tested the fixes to seats and sessions.

**How it showed.** `--history` printed nothing, and passed.

**Cause.** [The fix of seats-6](seats-6-cancelled-join-replaces.md) ends a cancelled join as a leave.

**Fix.** A leave is a success only after entering.

**Test.** `a_player_that_is_stopped_before_it_has_entered_fails` in the program's `operations` tests.
