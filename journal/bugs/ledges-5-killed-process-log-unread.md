# ledges-5: a killed process's log stayed unread

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** A killed process's log stayed unread while another process kept calling.

**Cause.** The reception's thread also read the logs.

**Fix.** They have a thread of their own.

**Test.** `a_log_that_nobody_calls_for_is_read_while_another_process_keeps_calling`. On a busy machine it could pass without the fix.
The test failed with all the fixes of this tester's finds undone at once. It uses real sockets, and demands no speed. The tester's script had failed, and passed one run afterwards.

**Cost.** That of [ledges-4](ledges-4-paused-caller-holds-logs.md).
