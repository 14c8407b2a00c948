# takeover-4: Ctrl-C to a waiting successor ended the whole gateway

**Found.** By a model that tested take-overs. The successor ignored SIGINT and SIGTERM, took all 50 phones, and then drained them.

**Cause.** Signals were caught before the start, and first looked at after it.

**Fix.** With `--take-over` either signal ends the process at once, with status 1, until it answers the commit. The old gateway sees the line end,
and serves on.

**Rejected.** Catching them only from the commit on, as the review proposed: the first process of a container ignores an uncaught signal,
and so does a shell's background job for SIGINT.

**Test.** `a_successor_that_is_told_to_stop_while_it_waits_ends_alone`.

**Cost.** None. A predecessor of version 1 waits for no answer, so from the last *ready* on a signal drains instead
([a later fix](around-the-commit.md)).
