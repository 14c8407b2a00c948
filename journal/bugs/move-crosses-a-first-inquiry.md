# A test's move was refused just after its cluster had formed

**Found by** CI on a busy machine: `no_datagram_is_read_twice_after_an_unanswered_move` hung. With 24 copies on two cores, 6 of 96 runs failed.

**Cause.** The counters showed one move sent and refused, before the target's `admit` was asked. By reading, each gateway that starts asks its siblings for its names, and an answer voids the pass that records bear.
A refusal is a documented outcome of `move_to_gateway`, and the test took none into account.

**Fix.** The scene waits until its links are up and quiet. Its demands are unchanged.
With it, 0 of 96 such runs failed.
