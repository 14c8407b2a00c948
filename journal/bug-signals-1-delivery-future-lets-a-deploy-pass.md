# signals-1: a deploy loses the upload of a task that has only taken `delivery()`

**Found by** a model that tested the fixes to signals, rebinds and deploys.

**How it showed.** A task read an upload with `read_exact`, finished its answer, took `delivery()`, stored the upload for 40 ms,
and then awaited the future. Eight deploys lost 18 of 981 confirmed uploads, with no error at the phone.

**Cause.** [A task that waits for its peer](bug-settles-1-2-whom-a-deploy-waits-for.md) forbids no commit. That mark was set when
the future was made, and never cleared, even after a cancelled `delivered()`.

**Fix.** The mark lasts exactly as long as a `delivered()` is pending. `delivery` and `poll_delivered` cannot say when their
caller stops waiting, so they set none.

**Test.** `or_beside_a_wait_for_that_answer_that_has_not_begun_or_is_over` failed before.

**Cost.** A task that waits in one of those two, with an unsaved reader and a phone that does not read, makes deploys fail until
it saves or drops the reader.
