# stops-2: an early abort lost its code under loss

**Found by** a model that tested the closes, as a lead. [K9](K9-code-around-handshake.md) had left it.

**How it showed.** In scripted dials at 10 and 15% loss, with client certificates of several datagrams, 92 servers of 1,200 got APPLICATION_ERROR in place of the code.

**Cause.** The client's close in a Handshake packet hides the code, and ended a server that still lacked a piece of the certificate. That server could have drawn another copy.

**Fix.** An established client sends the application's close only in 1-RTT, behind its Finished. RFC 9000 10.2.3 advises both levels, for a server that may lack the keys, and the Finished gives it those.
Now none of the 1,200 gets the hidden close. In 12 the server's handshake times out, against 1 before, since a closing client repeats itself only for three probe timeouts. Without a certificate that is 9 of 600, as before.

**Rejected.** A server that waits on after the hidden close would have to send while draining, and would not help with other stacks' servers.

**Test.** `an_early_abort_is_heard_with_its_code_although_a_piece_…`, in `moorline-core/tests/faults/handshakes.rs`, fails without it. The conformance test that demanded a close at both levels now demands the Finished ahead of the one in 1-RTT, and that the server hears the code.
It was not measured against a quinn server.

**Cost.** A server that never gets all of the Finished keeps the handshake until its timeout.
