# handshake-7: a ticket passes a verifier that has begun to ask for certificates

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** A `client_verifier` whose `offer_client_auth` became true at run time still let in clients that had resumed since before.

**Cause.** `build` asked once, and kept no verifier for resumed sessions if the answer was no. rustls asks at each handshake.

**Fix.** The verifier is always kept, and asked at each resumption. With the default setting, tickets are also neither opened nor issued
while it asks, so a client that has a certificate gets a full handshake and no failure. With `resumption(true)`, tickets from
before the switch have another key, to the same end. Turning resumption off for every custom
verifier was rejected: it would cost those that never ask.

**Test.** `a_ticket_does_not_pass_a_verifier_that_has_begun_to_ask_for_certificates` in the core's `tls/trust.rs`. It failed before.

**Cost.** Up to three more calls of `offer_client_auth` a handshake, on the pool.
