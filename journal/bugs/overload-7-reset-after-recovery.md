# overload-7: members were reset for the lag that a busy worker had made

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** After 18 s short of CPU, all eight far members of a hall were reset while they caught up at three times its
rate.

**Cause.** The excuse for our lateness lasted a second, and then 4 MiB behind the leader meant 0.3 s.

**Fix.** Reviews note how much of a member's lag grew while it waited for us, or through a stall. That part is not held against
it, and shrinks with the lag, as for posts. It does not save a member that takes nothing, or one that keeps the log full for 9 s
while others are ahead.

**Rejected, and wrong guesses.** Sparing every member whose lag reaches a new low is simpler. But in a silent room any trickle is
a new low, and the lag first grows while the congestion window opens, or between the bursts of a long round trip.

**Test.** `a_member_that_catches_up_on_the_lag_that_our_pause_made_is_not_reset` and its counterpart in
`moorline-core/tests/streams/group_lag.rs`.

**Cost.** A review keeps a record for every member that is past the bound, and not only for the blocked. They are in a list now,
and no longer hashed; not measured.
