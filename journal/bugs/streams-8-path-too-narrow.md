# Below an MTU of 1,200, streams hung with no error (streams-8)

**Found by** a model that tested the core's streams.

**How it showed.** Behind a proxy that dropped datagrams over 1,150 bytes, an echo neither came nor failed in four idle timeouts.

**Cause.** Small packets kept both idle timers going. QUIC cannot work on such a path (RFC 9000 14.2), and nothing said so.

**Fix.** The connection ends with NO_VIABLE_PATH if the peer is still heard two idle timeouts, and at least 30 s, after a stream's oldest bytes were lost, and has had no more
of that stream through 16 losses. Seeds now narrow paths to 600 and 1,150 bytes for good, and `P1 hang` demands an end. They at once found a sibling: a new address can
never be validated on such a path, since responses are padded. That now ends in the same way.

**Rejected, and wrong guesses.**
- Going by the last ACK of anything: small messages and keep-alives are acknowledged.
- Counting only losses of the oldest bytes themselves. Probes may repeat other frames for ever (seed 27007 at the time).
- One or two idle timeouts by the clock. Seeds then ended connections with this error during outages, and after 100 ms where the idle timeout was 51.

**Tests.** `a_path_that_cannot_carry_a_stream_ends_the_connection_at_both_ends` failed before. It and `a_new_path_that_is_too_narrow_to_be_validated_ends_the_connection_at_both_ends`
are in `moorline-core/tests/faults/unanswered.rs`.

**Cost.** A peer that talks and acknowledges nothing now loses its connection after a minute. A loss allocates until it is repaired. Not measured.
