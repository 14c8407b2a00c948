# admitted-5, K35: after a power cut, one machine that stayed dead stopped most rooms

**Found by** a model that tested the known issues. The project's own record had it before (K35).

**How it showed.** Five gateways were killed, and four started again. After a minute 15 of 24 rooms did not work.

**Cause.** A row waited for its silent copy until an operator removed that gateway.

**Fix.** A row with a copy that has ended can confirm nothing more, so a new log keeps one order. Once it has been stranded for 40 s, its silent copies are dropped. The log is then lost, and the next begins after its leases, with a gap that is told. A row whose copies are all only silent still waits.

**Test.** `a_log_is_replaced_only_once_a_copy_has_ended_and_the_rest_have_long_been_silent` in `moorline-log/tests/planner.rs`. In the mode `abandoned` of the log's simulation the silent copy is alive, and returns.

**Cost.** **It gives up confirmed messages that a living copy had,** if one copy has restarted and the others were only cut off or paused for over 40 s. Members are told. That weakens the rule that no log is replaced while a copy may be alive.
