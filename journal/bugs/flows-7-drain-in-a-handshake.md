# flows-7: a session that dialled as a drain began ended for good

**Found by** a model that tested flow control and memory.

**How it showed.** The close had the drain's code, but `is_drain` was false.

**Cause.** A listener turned such a connection away with another reason.

**Fix.** It gives the drain's reason, and so does the WebTransport layer.

**Test.** `a_handshake_that_finishes_during_a_drain_hears_its_code`, which had expected the other reason.
