# A close and its peer waited for each other over a caveat

**Found** by a model that tested the endings of one connection, on real processes. A server posted 20 KB without finishing, posted 1 MB on another stream, and closed. Its client awaited `delivered` before it read the megabyte, which was cut after 10 s, 15 times of 15.

**Cause.** The close's stop had a caveat, since the 20 KB were in flight. The client then held the outcome until that half's FIN, which a closing end can never send.

**Fix.** Once that half has arrived, a close or a drain that depends on the peer's reading [lifts the caveat by a plain stop](../waits-over-a-stop.md). That also covers a member whose stream ends with no FIN.
The record has a field for it, which 0.2.0 skips. A client of 0.2.0 ignores the plain stop, and waits as before.

**Test.** `a_close_delivers_to_a_peer_that_first_awaits_the_outcome_of_a_stream_whose_other_half_has_no_fin`, and the knots. The finder's script and its control pass.

**Cost.** One more frame, up to 250 ms after that half's ACK. Not timed.
