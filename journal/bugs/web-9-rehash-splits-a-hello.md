# A change of the balancer failed handshakes (web-9, moves-10, history-1)

**Found by** the models that tested browsers, moves and the whole record. A dial that lost one datagram during a rehash timed out, or was closed with
PROTOCOL_VIOLATION.

**Cause.** The rest of a ClientHello bore one gateway's ID and came to another, which forwarded no Initial. Or both answered, and quinn acknowledged
both answers to one.

**Fix.** An Initial with a sibling's ID that does not open under that ID is forwarded. It can only go to an existing connection there. An ACK of an
Initial that was never sent is ignored.

**Test.** `a_client_hello_that_a_rehash_splits_is_finished_through_the_sibling` and
`an_acknowledgement_of_another_gateways_initial_ends_no_handshake`. In the three scripts 0 of 8, 4,739 and 3,688 dials failed.

Without `--cluster`, a Retry's token was still good only at its own gateway. Every gateway now issues the fleet's, which 0.2.0 takes too. `a_rehash_after_a_retry_fails_no_handshake` failed before.

**Cost.** One more decryption for an Initial with a sibling's ID. Not timed. 0.2.0 drops such an envelope, and counts it as looping.
