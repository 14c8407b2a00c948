# ledges-1: an older process stopped relaying for good

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built. The log made it ten times likelier.

**How it showed.** A replaced process exited when it might, and an older one stopped relaying for good, in one deploy of four. A lack of descriptors did the same.

**Cause.** An unanswered call was taken for the successor's end. The replaced server had first waited 50 ms for logs that it no longer read.

**Fix.** It answers at once. A call to read on is repeated, and so is a dial that lacked memory or descriptors.

**Test.** `an_old_process_calls_again_if_its_call_to_read_on_ends_unanswered`. The replaced server's prompt answer and the lack of descriptors have none.
The test failed with all the fixes of this tester's finds undone at once. It uses real sockets, and demands no speed. The tester's script had failed, and passed one run afterwards.
