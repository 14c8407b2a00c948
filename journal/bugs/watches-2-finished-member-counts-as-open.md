# watches-2: an answer that `Member::finish` had ended counted as open

**Found by** a model that tested the handles' take-over.

**How it showed.** 12 of 200 requests that were `Ok`, with a clean FIN, were never stored.

**Cause.** An open answer excused the reader, and only the sender's own `finish` was noted.

**Fix.** An unsaved reader forbids the commit. [The wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md) has the design, and the options.

**Test.** `or_beside_an_answer_that_is_still_open` failed before. `or_behind_an_answer_that_its_member_has_finished` was written after the fix. The finder's script then lost 0 of 200.

**Cost.** That of the design.
