# ledges-11: a writer's join passed late posts

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** A writer's `join` passed late posts, which then reset the stream.

**Cause.** Only a turn's join read on.

**Fix.** Both do.

**Test.** `a_writers_join_follows_what_an_earlier_process_has_posted`.
The test failed with all the fixes of this tester's finds undone at once. The tester's script had failed, and passed one run afterwards.
