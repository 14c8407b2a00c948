# admitted-14 (K24): one changed bit made a voter forget a confirmed command

**Found by** a model that played known issues on the real programs.

**How it showed.** A voter was killed after `remove`, and one bit of its last commit was changed. It started as if whole, and listed the gateway again.

**Cause.** redb takes a bad checksum in a one-phase commit for a torn write, and goes back to the one before.

**Fix.** A write that others rely on is committed in two phases, so the start is refused. A count in a second file would have cost no wait, but a power cut can lose it.

**Test.** `a_promise_that_is_damaged_after_a_crash_is_not_forgotten_in_silence`, which fails with one phase. The tester's script put the crashed directory back as new files, which now counts as a restore, so a copy writes into the same file. With it 7 of 7 damaged pages stop the start, and none did on 0.3.0.

A page that rots while the file is open was not tried. redb's cache holds the whole file, which is under 1 MB.

**Cost.** Two syncs for each Raft write, so elections and repairs on a slow disk take twice as long. A voter now gives up its vote after a write of 3 s, not 2 s.
