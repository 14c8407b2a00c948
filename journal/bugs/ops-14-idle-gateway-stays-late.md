# ops-14: an idle gateway reported its last queue delay for ever

**Found by** a model that tested the operator's tools.

**How it showed.** After one short pause it said 17 to 25 ms for minutes, which fires a critical alert.

**Cause.** Only a busy period asked for another report.

**Fix.** So does one with a wait that counts as late.

**Test.** `a_long_wait_is_not_the_last_report_before_a_sleep`. It failed without the fix, and the tester's script now passes.

**Cost.** One more wake-up after such a wait.
