# `draining` gave the first drain's time after a second

**Found** by reading. After `drain` with an hour and then with ten minutes, `Connection::draining` still gave an hour. `Turn::draining` was right.

**Cause.** The handles copied the time when they were told, and a connection is told once.

**Fix.** They keep only the fact, and ask the worker for the time. A connection that is closing or has ended has none. The phone is not told again, which docs/drains.md now says:
the first frame stands, so that a repeat cannot be taken for news.

**Test.** `the_time_that_streams_have_follows_a_second_drain` failed before.
