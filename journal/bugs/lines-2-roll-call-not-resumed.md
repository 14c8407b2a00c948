# lines-2: `poll_open_bi` never got a free stream once an `open_bi` had passed a forgotten waiter

**Found by** a model that tested the fixes to the clients. The fix of [core-1](core-1-open-line-collapses.md) had left it.

**How it showed.** `poll_open_bi` waited for ever beside a free stream, and `try_open_bi` gave `None`.

**Cause.** The roll calls end after a second. A call that then opened a stream set their count back to nothing, and only a call that had to wait started them again.

**Fix.** Every poll of `open_bi` starts them, if streams are kept for the line.

**Test.** `try_open_gets_that_stream_also_after_another_caller_has_passed`, which failed before.

**Cost.** At most one more timer in 5 ms while there is a line. Not measured.
