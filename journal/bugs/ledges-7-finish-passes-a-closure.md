# ledges-7: a turn's post had another thread's finish pass its closure

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built. The fix of [dials-6](dials-6-post-passes-writer.md) caused it.

**How it showed.** A turn's post had another thread's `finish` pass that thread's closure, in 40 of 40 streams.

**Cause.** The count of the turn's own calls included those just applied.

**Fix.** It is compared before any is applied, and only so many are taken.

**Test.** `a_turns_post_does_not_have_another_threads_finish_pass_that_threads_closure`.
The test failed with all the fixes of this tester's finds undone at once. The tester's script had failed, and passed one run afterwards.
