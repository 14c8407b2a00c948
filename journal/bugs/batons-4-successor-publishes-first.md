# batons-4: a member that an old process has finished hears the successor's next message

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** Up to 5% of the members that a replaced process finished heard a later publication ahead of their FIN. Nothing was lost.

**Cause.** The finish is in [the log](../late-calls-in-shared-memory.md) when it returns, and takes effect when the successor reads it. The successor's own publications do not read on first.
[ledges-6](ledges-6-heard-after-a-late-finish.md) ordered it only against the old processes' publications. A script shows this cause, and the tester's runs were not traced to it.

**What lost on paper.** Each publication could read on, as an ending does. That forces late publications into full groups, so a steady publisher in the successor would let an old one overfill
a slow group at each turn, as in [relays-1](relays-1-full-group-holds-other-logs.md). It would also put one lock around all publications while an old process lives.

**Test.** `a_member_does_not_hear_what_the_successor_publishes_after_its_late_finish` is expected to fail.

**Fixed since.** The log marks its last finish, and a publication reads on only if that is unread ([the cures](../the-seal.md#what-was-done-instead)). The test passes.

**The rest, in `on_taken_over`.** The logs were still suspended there, since the predecessor may yet resume and must find them unread. So a member that was finished after the last records heard what the hook published.
A successor now reads by a cursor of its own, and stores the marks and frees the bytes only at its commit. Its state is void if the take-over fails, so reading ahead costs nothing. To make the group full until then would have lost the hook's message.
`a_member_that_is_finished_after_the_last_records_does_not_hear_what_on_taken_over_publishes` was expected to fail, and `what_a_successor_has_read_ahead_of_a_commit_that_fails_is_still_in_the_log` plays the failure.
