# `is_complete` was true although a backend never got the last calls' records

**Found by** the tester of deploys on one machine, a model. The records overflowed a dialled stream, or the backend stopped it. Nothing was logged, and the process exited.

**The cause.** A stream that was reset counted as settled, and only whole connections counted as failures.

**The fix.** A client counts streams that are stopped or overflow, and queued writes that are dropped. The hand-over waits until a failed stream has been
counted, and compares the count with the commit's. Dials that fail count too, and so do late posts beyond their bound. `moorline gateway` exits with 1 if `is_complete` is false.
Last of all, a hand-over waits on `Endpoint::owed`, as a drain and an evacuation do.

**Tests.** `a_backend_that_stops_its_stream_is_reported` and `posts_that_overflow_a_stream_to_a_backend_are_reported` failed before.

**The cost.** A stop that lost nothing, or a spare dial that fails just then, also makes `is_complete` false. The sender cannot tell what a stop has discarded.
