# deploys-8: a take-over after a restart dropped the rest of the replay of hints

**Found.** By a model that tested deploys and the operator's tools. Under 2,000 of 6,000 quiet phones were reset, and the dead process's
file stayed.

**Cause.** The replay lives in the old workers, and a successor inherits no files.

**Fix.** The predecessor finishes its replay before it begins to copy, and keeps the successor waiting meanwhile.

**Rejected.** Having the successor read the files again would not help one of version 1.

**Test.** `a_take_over_straight_after_a_restart_waits_for_the_replay`.

**Cost.** Such a deploy takes as long as the replay.
