# `Turn::written` counted WebTransport's prefix

**Found by** the testers of browsers (web-1) and of moves (moves-3), both models. A thread that went on from `written` after a
take-over or a move skipped 3 bytes of a stream that the server had opened. The page read a gap, and then a clean end.

**The cause.** The prefix is posted like any bytes, and `written` gave the stream's offset on the wire.

**The fix.** `written` subtracts the prefix for this end's streams under a framing, other than HTTP/3's own. That follows from the
stream's ID, so it needs no mark that a reset or a record could clear. No other call gives the application a stream's offset.
`moorline gateway` restored its ticks from the same number.

**The test.** `what_a_stream_has_taken_is_counted_without_its_prefix` has streams of the handler, of an opener and of the page.

**The cost.** None that was timed. A program that subtracted the 3 bytes itself must stop.
