# overload-4: rooms' logs passed the memory budget for good

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** 1,500 rooms, each with a stopped member just within its bound, held 368 MB on a budget of 64 MiB. Newcomers
were refused for good, and healthy phones were reset.

**Cause.** A log is a charge, which the budget cannot evict, and a group within its bound was never reviewed. The charges took
every partition's share to nothing, so any connection that held 16 KiB for a moment was the largest holder.

**Fix.** Groups follow the budget's marks themselves (`group/limits.rs`). Past five eighths a member that has stopped may keep 16
KiB, and past three quarters 1 KiB, while a log is full at 32 KiB. Partitions that see memory short go through the groups, and
start reviews for logs that filled earlier. Charges come off the partitions' shares only up to three quarters of the budget.

**Rejected, and wrong guesses.** The auditor's visit could start those reviews, but comes every 10 s, and not at all on a
partition without connections. Eviction alone was too slow: the test's logs grow by the whole budget in less than a stopped
member's 3 s. Counting a log to its slowest member's connection would need the group's lock in every search for holders.

**Test.** `members_that_have_stopped_within_their_bound_cannot_keep_incoming_connections_out` and
`a_log_that_filled_before_memory_was_short_goes_once_it_is` in `moorline-core/tests/streams/group_lag.rs`, and
`a_connection_that_holds_little_for_a_moment_does_not_pay_for_what_cannot_be_evicted` in
`moorline-core/tests/streams/pressure.rs`.

**Cost.** Past three quarters of the budget a room waits up to 9 s for [a slow member](redeploys-3-slow-member-short-log.md), and 3 s
for one that has stopped. A phone in a tunnel can then lose a room for 1 KiB. Each group can still add 32 KiB and one publish until then.
