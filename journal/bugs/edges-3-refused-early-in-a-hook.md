# edges-3: a take-over refused handshakes that had only just entered a hook

**Found by** a model that tested the operator's tools and the connectors.

**How it showed.** With a resolver of 150 ms and reordering, 24 deploys refused about 13 of 1,750 good dials. The manual allows
that only after 250 ms in a hook. `ddf82da` does the same.

**Cause.** Half a ClientHello can pass to a successor, so the hold on new handshakes did not wait for it. But the hold let its
second half through, which took it into the hook just before the freeze.

**Fix.** During the hold, a datagram for a handshake that can still pass is set aside. It goes to the successor with the other
waiting ones, or back to the head of the queue when the hold ends.

**Test.** `a_client_hello_that_was_half_here_at_the_hold_waits_for_its_end_or_for_the_successor`, which failed without the fix.

**Cost.** Such a handshake now waits out the hold, as a new one does: 250 ms at most, and the freeze.
