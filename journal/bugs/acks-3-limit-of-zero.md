# acks-3: any peer's MAX_STREAM_DATA of 0 reset our stream

**Found by** a model that reviewed 0.1.0.

**How it showed.** A peer's streams begin without credit, and it answers STREAM_DATA_BLOCKED with its present limit. A closing sender then reset the stream, and nothing arrived.
RFC 9000 4.1 says that such a frame must be ignored.

**Cause.** That frame is our [notice](../discarded-data.md), and it was heeded from every peer. The caveat had always needed the transport parameter.

**Fix.** A notice is read only from a peer that has sent the parameter, and is sent only to one. The second half had no fault of its own, but the code had counted such a
notice as a warning, and the peer had not.

**Tests.** `another_stacks_limit_of_0_is_ignored`, in `moorline-core/tests/faults/given_up/waits.rs`, had 0 of 5,000 bytes without the fix. The simulator fails any notice to another stack.
