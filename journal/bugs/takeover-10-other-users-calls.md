# takeover-10: any local user could block every deploy

**Found.** By a model that tested take-overs. With `nobody` calling 1,000 times a second, 10 of 10 deploys ended with "cannot hand over".

**Cause.** The server slept 50 ms after each refused caller, so its backlog filled. The successor took a full backlog for nobody there.

**Fix.** Another user's call costs no sleep, and one line of log a second. A successor waits up to 2 s for a place, after it has tried every
name without waiting.

**Rejected.** One blocking call for each name would let a stranger's full listener hold up the true one.

**Test.** `another_users_calls_do_not_keep_a_successor_out`, which needs root, and
`a_call_waits_for_a_place_in_a_backlog_that_others_have_filled`.

**Cost.** A stranger can keep the hand-over thread busy, as it can any core, and delay a start with `--take-over` on a free address by 2 s.
