# signals-2: a roll-back's longer freeze makes healthy phones fail over

**Found by** a model that tested the fixes to signals, rebinds and deploys.

**How it showed.** Beside 99 phones at a round trip of 720 ms that kept stopping streams, a roll-back froze for some 700 ms. 2 to
4 of 10 near phones, whose failover had the recommended `silence_threshold` of 500 ms, ended as timed out. That was so in 4 runs
of 4.

**Cause.** The cure for [settles-3](settles-3-roll-back-never-commits.md) let a freeze last 750 ms more than the 400 that the
threshold was chosen for.

**Fix.** It is undone. A roll-back that fails costs nobody a connection.

**Test.** The far phone's test is expected to fail again, so a freeze that waits longer is noticed.

**Cost.** Far phones can refuse a roll-back again.
