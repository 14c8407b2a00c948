# reports-5: `moorline room` ignored signals while its output was blocked

**Found by** a model that played operators' reports.

**How it showed.** Only SIGKILL ended it. With a closed pipe it exited without leaving.

**Cause.** After the second signal it still waited for its printing.

**Fix.** The printing then has one more second. A failed write has it leave.

**Test.** `a_player_whose_output_is_blocked_can_be_stopped_and_one_whose_output_is_closed_leaves` in the program's `operations` tests.
