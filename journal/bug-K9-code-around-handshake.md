# A close's code can be lost around the handshake (K9, open)

**Found by** a model that developed [the closes](closing.md#a-code-that-did-not-reach-the-peer).

**How it shows.** A client aborts as it is established, and its Finished is lost: the server counts a failed handshake with APPLICATION_ERROR. Or a drain's
deadline meets a handshake, its 1-RTT close is lost, and the client gets the same.

**Cause.** A close at the handshake's levels must hide the code (RFC 9000 10.2.3), and the first close that arrives stands.

**The attempt.** An abort waited up to three probe timeouts for the Finished to be acknowledged. That brought the code through the loss. But an abort then
no longer closed at once, and went on sending streams for a round trip, against the manual and a conformance test. It was taken out.

**Not built.** Repeating the Finished in the closing packet: the handshake's close beside it would still be read first. A server cannot leave that close
out, since it does not know which keys its client has.

**Tests.** Two in `moorline-core/tests/faults/own_close/last_packet.rs` are expected to fail. Both ends do get an error.
