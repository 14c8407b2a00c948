# ledges-3: a drain's close passed a late post

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** A drain's close passed a late post.

**Cause.** Only the call of `drain` read on.

**Fix.** Each of its closes does, and waits a turn for what that has queued.

**Test.** `a_drains_close_follows_what_was_posted_late_after_the_drain_began`.
The test failed with all the fixes of this tester's finds undone at once. The tester's script had failed, and passed one run afterwards.
