# `close` was `Ok` for a FIN that never arrived (handles-2)

**Found by** a model that tested the async handles.

**How it showed.** A closing server refused a client's FIN. The client's `close` gave `Ok`, while the server's `recv_to_end` lost the request.

**Cause.** The server's close sent STOP_SENDING by itself, and the client excused the FIN of any stopped stream.

**Fix.** A close no longer stops such a stream, and a FIN that a stop came ahead of counts as not delivered, even if it was still queued.

**Tests.** The two `a_close_confirms_no_fin_` tests in `moorline-core/tests/faults/given_up.rs`. The seeds do not reach it.

**Cost.** `close` now gives an error if the peer had stopped a stream before its FIN was acknowledged, although every byte had arrived.
