# edges-1: a ticket for a client's old certificate failed its handshake, although it had renewed

**Found by** a model that tested the edges of TLS and deploys. That it ended a failover came from the fix of clients-12.

**How it showed.** With client certificates and `resumption(true)`, 5 of 5 failovers ended with CertificateExpired, and a phone with four tickets failed four dials.

**Cause.** The server judged a ticket's chain when the resumed handshake was complete, where it could only fail it. It is the mirror of [turns-5](turns-5-stale-ticket.md).

**Fix.** The chain is judged as soon as rustls has read the ClientHello, before anything is sent. If it does not pass, a second rustls session that opens no ticket reads the
same ClientHello, or both after a HelloRetryRequest, and the handshake is a full one.

| Option | Why not |
|---|---|
| Refuse the ticket while it is decrypted | Its contents are in rustls's own format, which is not documented. |
| End a ticket with its certificate | It misses revocations, and the tickets that are out already. |
| Have a failover dial again | A plain dial would still fail. |

**Test.** `a_ticket_for_a_clients_old_certificate_fails_no_handshake_with_its_new_one` in the core's `tls/trust.rs`. It failed before.

**Cost.** A server that verifies clients copies each ClientHello, and makes a second key exchange for a ticket that it turns down. Not measured. A ddf82da
server still fails such a handshake, and if all servers do, a failover ends.
