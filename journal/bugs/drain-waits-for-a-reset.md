# A drain waited for a reset that quinn never sends

**Found** on real processes, in 2 of the first 160 drained quinn phones. The server had stopped a stream, the phone had acknowledged that, and the drain still took its whole deadline.

**Cause.** A stream ended with its final size, which after a stop comes in the peer's RESET_STREAM. quinn sends that only when its application drops or resets the
stream, and an idle writer does neither. The simulator's other stack is ours in disguise, and resets at once.

**Fix.** For a drain, a stopped half has ended once the stop is acknowledged. Nobody reads it, and its sender knows. The stream itself is still freed only at its final size.

**Test.** `a_drain_waits_for_the_ack_of_a_stop_and_not_for_the_peers_reset` failed before.
