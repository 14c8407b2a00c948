# A failover's unused dials spend the session ticket (clients-20): open

**Found by** a model that tested failover.

**How it showed.** After two cuts of 1.5 s that the connection survived, the next gateway needed a full handshake: 8 of 8.

**Cause.** A server gives one ticket, rustls takes it out of the store when it writes a ClientHello, and the dial that a silence starts is lost in the tunnel.

**Not fixed.** Each way was worked through against rustls's source, and none was built.

| Option | Why not |
|---|---|
| Start TLS only when the first packet leaves | It saves the ticket only in a silence that ends within the random wait. |
| Put an unanswered dial's ticket back | rustls cannot copy one. The ticket has also been on the wire, so using it again would link two dials (RFC 8446 C.4). |
| Offer no ticket while the old connection lives | Then no phone resumes when a machine dies, which is when it matters most. |
| More tickets | Every handshake pays, and a tunnel of 25 s makes about eight dials. |
| Get a new ticket when the tunnel ends | That is a handshake for each tunnel, to save part of one for each dead machine. |
| Give rustls each ticket several times, which we could | It is the reuse above, and anybody who drops a dial could then follow the phone to its next network. |

A tunnel and a dead machine look alike, so the first dial of each must be the same. If it offers a ticket, any stock of tickets runs out, and if it does not, nobody resumes. Only
reuse escapes that, and a full handshake is the smaller harm.

**Test.** `a_failover_still_resumes_after_a_tunnel`, expected to fail.
