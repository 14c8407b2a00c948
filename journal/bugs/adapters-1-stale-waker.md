# adapters-1: a task that was storing counted as waiting for more

**Found by** a model that tested [the wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

**How it showed.** 36 of 285 closes were `Ok` for records that a task was storing beside `received_reset`, and 39 of 284 after a read that had timed out.

**Cause.** Any waker counted as a read that waits for the peer.

**Fix.** Only a read's does. A cancelled read cannot be seen, so such readers now get the hold's second to save. One that needs longer is still failed.

**Test.** `or_of_an_unfinished_stream_whose_task_only_watches_for_a_reset` and `a_reader_whose_last_read_was_cancelled_is_given_time_to_save` failed before. The finder's script then lost 0 of 362 and of 323.

**Cost.** Any unsaved reader, even one that waits for its peer, costs a deploy the hold's whole second.
