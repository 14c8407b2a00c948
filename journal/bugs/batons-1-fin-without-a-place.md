# batons-1: a member that was not brought back got a FIN without earlier messages

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** The application had taken a member out of its handler, so `restore` did not rejoin. The old process published twice after the commit, and finished the member.
The phone got a clean FIN without those messages, in 3 of 3 runs.

**Cause.** A stream with no place in its group was finished unless an older process's publication was known to be waiting.

**Fix.** Only a finish in the last records gives such a stream a FIN, since nothing can have been published in between. A later one resets it.

**Test.** `a_member_that_is_not_brought_back_gets_no_fin_without_what_was_published_before_its_late_finish` failed without the fix.

**Cost.** It is reset even if nothing was published. Knowing that would take a record of every group that the successor has published to. A member that `restore` rejoins gets everything.
