# A judge's pause made a judge of a newcomer that only its list had

**Found by** a model that tested the fixes of membership on real processes. [One of those](seeds-19-out-amid-a-push.md) caused it.

**How it showed.** A fourth gateway was being added, and the only judge with the new list paused for 2 s. Once the newcomer was stopped, the loss of one judge put everybody out.

**Cause.** Any judge that was out took lists one gateway apart for agreeing, even in the moment after a pause. It added the bench, was in again, and never ended the change.

**Fix.** It does so only if its list lacks a majority of some bench in force, so that waiting cannot let it in.

**Test.** `a_judge_that_is_out_for_a_moment_makes_no_judge_of_a_newcomer_that_only_its_list_has`, which failed before.

**Cost.** None known.
