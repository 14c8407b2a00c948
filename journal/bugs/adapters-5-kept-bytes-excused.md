# adapters-5: a deploy lost what `stop_and_keep` had kept

**Found by** a model that tested [the wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

**How it showed.** 36 of 290 closes were `Ok` for records that a task had read after `stop_and_keep`, and had yet to store.

**Cause.** Its error looked like the peer's reset, after which nothing is confirmed.

**Fix.** Kept bytes count as confirmed, in a successor too.

**Test.** `or_that_a_stop_has_kept_even_in_a_predecessor` failed before. The finder's script then lost 0 of 369.

**Cost.** By reading, a reader that has lost its place and has unread bytes now counts as confirmed too. It delays a deploy, and forbids a roll-back.
