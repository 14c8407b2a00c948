# A failover never ended when every server rejected the client's certificate (clients-12)

**Found by** a model that tested failover.

**How it showed.** Ten dead connections in 30 s, no `last_failure`, and still dialling: 3 of 3.

**Cause.** In TLS 1.3 the client is established before the server judges its certificate, so the alert ended a connection in use, and each
such loss began a new round.

**Fix.** A TLS alert before confirmation is a failed dial of the round under way.

**Rejected.** Giving a connection out only once it is confirmed. Every connection would come a round trip later. So the application
still sees one dead connection for each server.

**Test.** `a_client_certificate_that_every_server_rejects_ends_it_after_one_round`, scripted.

**Cost.** None known.
