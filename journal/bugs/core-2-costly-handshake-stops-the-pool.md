# core-2: one costly handshake stopped the idle TLS pool afterwards

**Found by** a model that tested the core, by reading the fix of handshake-4.

**How it showed.** A resolver computed for 2 s, once. After it had returned, with all CPUs idle, 419 of 3,500 good phones were
refused as overloaded. It was a regression from that fix.

**Cause.** A job's whole CPU time was charged when it ended, though the pool's share had lain unused while it ran. The endpoint's
queue then took the wait for the pool's pace.

**Fix.** The account keeps how much of the share has passed unused. A job pays first with what went unused while it ran, and no
two jobs pay with the same time.

Our first account was a line with one mark for what had been paid. Each short job moved the mark past the long one's time, and the
tester's script failed as before, although our tests passed. They now have short jobs too.

A cap on one job's charge was rejected: a flood of costly handshakes would then pass the share for good. On one CPU a job that
computes without a break does take twice the share, so others still wait as long again.

**Test.** `a_long_job_that_kept_within_the_share_holds_up_nobody_afterwards` and
`long_jobs_side_by_side_owe_what_they_took_beyond_the_share`, in `tls_pool/pace.rs`.

**Cost.** Not measured. It is a few additions for each job.
