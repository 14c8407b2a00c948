# watches-3: a take-over on the handles told an early stop at once

**Found by** a model that tested the handles' take-over, and by one that checked a cluster's record against the promises.

**How it showed.** A phone finished a long upload and dropped its reader. After a deploy the successor's `delivered` for its short answer was `Stopped` with megabytes to come, and a server that then gave up lost the upload.

**Cause.** The core resets the half at an early stop, and only holds its outcome back. The restore asked it for a writer, and took that error for the outcome.

**Fix.** Such a half is restored as finished, and waits for the core to tell its outcome.

**Test.** `an_early_stop_is_told_by_a_successor_only_once_the_upload_has_come` failed before. Both finders' scripts pass.

**Cost.** None.
