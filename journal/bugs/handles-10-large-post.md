# One large post reset another stream (handles-10)

**Found by** a model that tested the async handles.

**How it showed.** After a post of 17 MB to one stream, two bytes to another ended that with `Overflow`, on an idle worker.

**Cause.** The connection's queue holds 16 MiB of posts, and counted the large one in full.

**Fix.** Each stream's largest queued post counts as 64 KiB at most, much as a backlog leaves out its largest. Under memory pressure it counts in full.

**Rejected.** Leaving out only the connection's largest: two large messages on two streams would do the same to a third.

**Test.** `a_large_post_that_waits_in_the_queue_resets_no_other_stream` in `moorline-core/tests/faults/last_writes.rs`.

**Cost.** Not measured. A post of over 64 KiB looks through the queue.
