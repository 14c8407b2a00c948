# ledges-9: one thread's late posts changed places

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built. The log caused it.

**How it showed.** One thread's posts came as 79, 81, 82, 80.

**Cause.** A queue with an older process's post was copied whole to the newer one's log.

**Fix.** The last records are written first, and the log takes only what follows them.

**Test.** `a_late_post_that_a_second_freeze_finds_in_a_queue_stays_ahead_of_the_same_threads_next`. The script has its own copy of the freeze's order, which was undone too. So it does not guard that order in `predecessor.rs`.
The test failed with all the fixes of this tester's finds undone at once. The tester's script had failed, and passed one run afterwards.

**Cost.** One more job for each worker in the freeze, until the fix of [relays-2](relays-2-post-after-the-last-records.md), which this one caused.
