# redeploys-3: past three quarters of the budget, a slow member slowed its room for good

**Found by.** A model that tested the fixes to the take-over and the budget.

**How it showed.** In 80 rooms with a member that read 4 KB/s, the eager readers were 35 s late after 40 s, and all newcomers were
refused. The release before passed.

**Cause.** The fix of [overload-4](overload-4-logs-pass-budget.md) made a log full at 32 KiB there. Publishers then waited
before any member could pass its bound, and one that moved was never blamed.

**Fix.** A member that has kept such a log full is behind for as long as it trails by a segment, and has its usual 3 or 9 s. That
lasts through dips of the pressure, since the logs themselves keep it at the mark.

**Test.** `a_slow_member_that_keeps_a_short_log_full_is_reset_although_the_pressure_comes_and_goes` in
`moorline-core/tests/streams/group_lag.rs`.

**Cost.** With memory that short, a member that is slower than its room is reset within its bound.
