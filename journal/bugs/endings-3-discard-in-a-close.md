# A `discard` during a close stalled it

**Found** by a model that tested the endings of one connection, on real processes. A client posted 1 MB to an echo, finished, closed, and called `discard` 100 ms later. 15 of 15 closes ended undelivered after 10 s.

**Cause.** A close throws new bytes away and acknowledges them. `discard` then read on from the old offset, so all that followed lay behind a gap that nobody would repair, and earned the echo no credit.

**Fix.** In a close, `discard` skips to the highest offset seen.

**Test.** `a_discard_during_a_close_goes_on_crediting_the_echo_that_the_close_delivers_to`, and [the knots](../waits-over-a-stop.md). The finder's script and its control pass.

**A sibling**, which that tester suspected by reading. A `discard` that is queued ahead of a turn's close is applied as if the connection were open, although the close has begun to throw bytes away.
It now asks whether a close has begun. Only the rest of the packet in which the handler closes can come between the two, so three scenes with whole packets did not show it.
`a_discard_that_was_queued_ahead_of_a_turns_close_goes_on_crediting_…` failed without the fix.

**Cost.** None is expected. Not timed.
