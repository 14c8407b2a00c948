# ledges-4: a paused old process held up all logs

**Found by** a model that tested take-overs on real processes, just after [the log](../late-calls-in-shared-memory.md) was built.

**How it showed.** An old process that was paused in a call held up all logs for 10 s.

**Cause.** The reception's thread also read the logs.

**Fix.** They have a thread of their own.

**Test.** `callers_that_are_paused_before_their_first_word_hold_up_no_log`.
The test failed with all the fixes of this tester's finds undone at once. It uses real sockets, and demands no speed. The tester's script had failed, and passed one run afterwards.

**Cost.** One thread while an old process lives. Not timed.
