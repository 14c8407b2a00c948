# A replacement that started with the old list still gave two clusters

**Found by** a model that tested [the fix for replaced judges](known-7-replaced-judge.md).

**How it showed.** The new machine booted with the list as it stood, and was then reloaded. Both sides of a split were in, and 32 messages were lost in silence.

**Cause.** A process claimed every address that a list had given its number, so the old bench counted both twins.

**Fix.** A judge counts at an address only if datagrams have reached it there. The asker knows where it sent its beat. The judge claims only addresses at which it has had answers.

**Test.** `a_replacement_that_starts_with_the_old_list_is_not_taken_for_the_judge_that_is_cut_off`, which gave two homes before.

**Cost.** None.
