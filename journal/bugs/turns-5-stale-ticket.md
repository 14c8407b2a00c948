# turns-5: a ticket for a revoked certificate ends a failover for good

**Found by** a model that tested the fixes to admission and handshakes. The fix of handshake-6 had caused it.

**How it showed.** A gateway's certificate was replaced, and the phones' verifier learnt that the old one was revoked. 5 of 5 failovers
ended with CertificateRevoked, and a phone with four tickets failed four dials.

**Cause.** The verifier judged a ticket's chain after resuming. We had thought one failed dial a fair price for a revocation, and forgot
that a failover takes a TLS alert for hopeless, and that a client has several tickets.

**Fix.** `tls/vetted_tickets.rs` keeps each ticket with its chain, and asks the verifier before it offers one. A refusal makes the handshake
a full one. An error of its own for the failover was rejected: a plain dial would still fail. The sibling was a server's verifier
that had begun to ask, with `resumption(true)`: its earlier tickets now do not open.

**Tests.** `tickets_for_a_revoked_certificate_fail_no_handshake_with_its_replacement` and
`a_ticket_from_before_certificates_were_asked_for_fails_no_client_that_has_one` in the core's `tls/trust.rs`. Both failed before.

**Cost.** With a custom verifier, the platform's included, the ClientHello is made on the pool, after that call. Not measured.
