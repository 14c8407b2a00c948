# ledges-6: a member heard what was published after its late finish

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** 60 of 60 members heard what was published after their late finish.

**Cause.** The finish went by the connection's queue, and the publication straight to the group.

**Fix.** The reader fixes the member's end at once, and a late close's too.

**Test.** `a_member_does_not_hear_what_is_published_after_its_late_finish`, and `…_late_close`.
The test failed with all the fixes of this tester's finds undone at once. The tester's script had failed, and passed one run afterwards.
