# Late posts reset a reader that kept up

**Found by** the tester of call orders, a model. A relay posted 200 KB a second while the successor took 5 s to `accept`. The reader got at most 11,431 of 600,000 bytes and a reset, and `is_complete` was true.

**The cause.** The posts piled up as in [parked-1](parked-1-fin-passes-late-messages.md), and then came at once, past the stream's backlog.

**The fix.** They no longer wait for the application. And like posts that a late worker has held up, they do not count against the backlog,
up to 16 MiB, unless the reader has given no credit for a second. Having them wait for room would have let one slow reader hold up all other late items.

**The test.** `late_posts_reach_a_successor_that_has_yet_to_accept_and_overflow_nothing` failed before, for its wait.

**The cost.** A stream can hold more than its backlog for a while after a deploy, within the memory budget.
