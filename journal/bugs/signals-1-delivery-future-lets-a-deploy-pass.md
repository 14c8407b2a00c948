# signals-1: a deploy loses the upload of a task that has only taken `delivery()`

**Found by** a model that tested the fixes to signals, rebinds and deploys.

**How it showed.** A task read an upload with `read_exact`, finished its answer, took `delivery()`, stored the upload for 40 ms,
and then awaited the future. Eight deploys lost 18 of 981 confirmed uploads, with no error at the phone.

**Cause.** [A task that waits for its peer](settles-1-2-whom-a-deploy-waits-for.md) forbids no commit. That mark was set when
the future was made, and never cleared, even after a cancelled `delivered()`.

**Fix.** The mark lasts exactly as long as a future of `delivered` or `delivery` is pending. At first only `delivered` set it, and
we took the cost to be a phone that does not read. The model that checked a record against the promises showed that wrong: a
freeze takes in no ACKs, so with 10 healthy phones and tasks that awaited `delivery`, 3 deploys of 3 failed. `poll_delivered`
cannot say when its caller stops waiting, so it still sets none, and fails deploys in that way.

**Test.** `or_beside_a_wait_for_that_answer_that_has_not_begun_or_is_over` failed before, and
`neither_a_dropped_reader_nor_a_task_that_waits_…` failed without the mark of `delivery`.

**Cost.** With `carry_over`, an allocation for each `delivery`.

The mark [was taken out later](watches-1-2-6-unsaved-bytes-forbid-a-commit.md), and `poll_delivered` no longer fails deploys.
