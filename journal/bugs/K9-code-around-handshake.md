# A close's code was lost around the handshake (K9)

**Found by** a model that developed [the closes](../closing.md#a-code-that-did-not-reach-the-peer).

**How it showed.** A client aborted as it was established, and its Finished was lost: the server counted a failed handshake with APPLICATION_ERROR. Or a drain's
deadline met a handshake, its 1-RTT close was lost, and the client got the same.

**Cause.** A close at the handshake's levels must hide the code (RFC 9000 10.2.3), and the first close that arrived stood.

**Fix.** Every datagram with a close that hides the code has the 1-RTT close behind it, and the receiver lets that one stand until its application has been told.
A client repeats its Finished ahead of each close, until that has been acknowledged. A server whose verifier still has the Finished waits for it.

**Rejected, and wrong guesses.** An abort that waited for the Finished to be acknowledged no longer closed at once, and was taken out. We then thought that
repeating the Finished was useless, since the close beside it is read first. That is the receiver's own choice.

**What stayed.** Another stack may let the hidden close stand, and both copies of a piece of a long certificate can be lost. So a client [no longer sends that close](stops-2-early-abort-loses-its-code.md).

**Tests.** Two in `moorline-core/tests/faults/own_close/last_packet.rs`, and `an_early_abort_is_heard_with_its_code_however_long_…` in `tests/faults/handshakes.rs`.

**Cost.** Such a close carries the client's last flight again. Not measured.
