# ledges-8: a wish to move in a freeze ended its connection

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** `move_to_gateway` in a freeze ended its connection.

**Cause.** It was a closure, which cannot pass.

**Fix.** A take-over drops it.

**Test.** `a_wish_to_move_after_the_last_records_does_not_end_its_connection`.
The test failed with all the fixes of this tester's finds undone at once. It uses real sockets, and demands no speed. The tester's script had failed, and passed one run afterwards.
