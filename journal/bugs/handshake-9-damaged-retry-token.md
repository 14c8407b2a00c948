# handshake-9: one damaged datagram after a Retry ends a good handshake

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** One bit flipped in the token of the Initial that answers a Retry failed the dial with INVALID_TOKEN.

**Cause.** The server closed before it had opened the packet. RFC 9000 8.1.2 gives that close to an Initial that is otherwise valid.

**Fix.** It opens the packet first. The token is authenticated with the header, so a damaged one is dropped, and the repeat is served.

**Test.** `a_retry_token_that_is_damaged_on_its_way_does_not_end_the_handshake` in the core's `conformance/admission.rs`. It failed before.

**Cost.** One decryption for an Initial with a bad Retry token; not measured.
