# relays-3: a member's finish in a second freeze became a reset

**Found by** a model that tested the take-over fixes on real processes. It came with [the log](../late-calls-in-shared-memory.md), and was never released.

**How it showed.** Members that were finished in a second deploy's freeze were reset with code 0, and the server got no error: 1 to 29 of 2,000, in 8 of 12 deploys.

**Cause.** Any unread item of a suspended log, even for another group, had the finish wait. The handler was saved without the member, so the successor could not give it what it might be owed.

**Fix.** Only a publication to the member's own group counts. The reader looks at each unread item once, however many members ask.

**What remains.** If there is such a publication, and `restore` does not bring the member back, the stream is still reset. Nothing is lost in silence at the phone.
The successor would have to give it a seat from the `Left` alone. That was not tried.

**Tests.** `a_member_that_finishes_in_a_second_freeze_gets_its_fin_although_another_group_has_a_late_message` was an expected failure.
`a_member_that_is_not_brought_back_gets_its_own_groups_late_message_and_its_fin` is one. The tester's script was not kept.

**Cost.** Two more `pread`s for each item that comes during such a freeze, if a member finishes in it. Not timed.

**Fixed since.** The finish names its group, and the successor seats the member ([the cures](../the-seal.md#what-was-done-instead)). The expected failure passes, and plays four cases.
