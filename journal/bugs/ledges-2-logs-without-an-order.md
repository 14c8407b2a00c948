# ledges-2: a FIN passed an older process's post

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** With three generations, a FIN passed an older process's post, 7 of 7 times.

**Cause.** An ending in one log read the others, and the logs had no common order.

**Fix.** Items are stamped, and the logs are merged.

**Test.** `the_posts_of_two_old_processes_keep_the_order_of_their_calls`.
The test failed with all the fixes of this tester's finds undone at once. The tester's script had failed, and passed one run afterwards.

**Cost.** A clock's reading for each late item. Not timed.
