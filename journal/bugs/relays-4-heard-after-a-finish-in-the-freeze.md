# relays-4: a member that was finished in the freeze heard later messages

**Found by** a model that tested the take-over fixes on real processes. It is the rest of [ledges-6](ledges-6-heard-after-a-late-finish.md).

**How it showed.** Such members heard what the same thread published after the commit: 10 to 98 of 2,000, in 19 of 30 deploys.

**Cause.** A `Left` in the last records was only queued, and late publications were read before a worker applied it. A close in those records had the same fault.

**Fix.** The import fixes the member's end. If an older process's publications must come first, the finish has a stamp, and whoever serves afterwards ends the member when its reading
of the logs reaches that. A close [does the same](batons-2-later-calls-pass-a-close.md).

**What remains.** It takes an older process with unread items in a second deploy's last round. A member that waits for those can hear what its own process publishes before the group
is saved, or just after the take-over is abandoned. Closing the group at the call would cure that, and was not tried.

**Tests.** `a_member_that_finishes_in_the_freeze_does_not_hear_what_is_published_after_the_commit` was an expected failure. `nor_does_one_whose_connection_is_closed_in_the_freeze` and
`an_ending_in_a_second_freeze_comes_between_an_older_processs_publications` failed without the fix.
`a_member_whose_finish_waits_for_an_older_publication_does_not_hear_its_own_processs_next` is expected to fail. The tester's script was not kept.

**Cost.** The freeze looks up the seats of each connection with such a call. Not timed.

**Fixed since.** A finish that waits closes its group until the outcome ([the cures](../the-seal.md#what-was-done-instead)). Its expected failure passes.
