# ops-9: `--json` on a full disk left an empty file and status 0

**Found by** a model that tested the operator's tools.

**How it showed.** 3 of 3 short runs.

**Cause.** A `BufWriter` was dropped unflushed.

**Fix.** One `fs::write`.

**Test.** `a_result_that_cannot_be_stored_is_an_error`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
