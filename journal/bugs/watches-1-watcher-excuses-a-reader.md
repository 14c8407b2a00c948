# watches-1: a `delivery` that another task watched let a deploy lose requests

**Found by** a model that tested the handles' take-over.

**How it showed.** 12 of 200 requests that were `Ok`, with a clean answer, were never stored.

**Cause.** Any pending wait for the answer was taken for the reader's own task's, and excused the reader.

**Fix.** An unsaved reader forbids the commit. [The wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md) has the design, and the options.

**Test.** `or_beside_a_wait_for_that_answer_that_is_under_way` failed before. The finder's script then lost 0 of 200.

**Cost.** That of the design.
