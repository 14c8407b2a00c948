# leads-11: a panic in `on_taken_over` ended the whole service

**Found.** By a model that followed up other testers' leads. The old process exited 0, the new one died, and nobody served.

**Cause.** The application first saw its saved state after the commit, where nothing could be undone. The last import's errors were not even
read, and a hand-over thread that could not start only drew a warning.

**Fix.** [Version 2](../take-over.md#version-2): the successor answers the commit, and does all of that before it does. After a panic, or 10 s
without an answer, the old server serves on with its state. After a predecessor of version 1, which has gone, the error is logged and the
successor serves.

**Rejected.** Only catching the panic: the service would go on without its state, while the process that has it ends.

**Test.** `a_successor_that_panics_or_hangs_over_the_saved_state_leaves_the_old_server_serving`. The test that kills a successor at every
step now demands that the old one serves on for one step longer.

**Cost.** The successor's workers start after one more message and one wait for them, not measured. A panic hook cannot help a program built
with `panic = "abort"`, but its death leaves the old server serving too.
