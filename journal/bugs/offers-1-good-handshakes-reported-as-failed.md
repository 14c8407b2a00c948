# offers-1: a deploy tells the old application that good handshakes have failed

**Found by** a model that tested the fix of [watches-8](watches-8-deploy-skips-the-last-offer.md), which had brought it.

**How it showed.** With 300 dials a second at a round trip of 60 ms, one deploy called `on_handshake_failed` some 20 times in the old
process, with "the server was replaced". Every one of those phones connected to the successor.

**Cause.** The old process ends each connection whose record had nothing of a handler, to give that handler its last offer. A handshake's
record has nothing of one either.

**Fix.** A connection without a handler has nobody to tell, and is forgotten in silence as before.

**Test.** `a_handshake_that_passes_is_no_failure_in_the_old_process` failed without the fix. Its first form passed, because the client's
Finished had left before the test began to lose packets.

**Cost.** None.
