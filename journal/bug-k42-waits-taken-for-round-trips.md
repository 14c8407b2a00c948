# A wait in the handshake is taken for the round trip (K42, K48): open

**Found by** the models that wrote [the audit](audit.md) and [the conformance tests](conformance.md).

**How it shows.** With the Finished held for 2 s and then 10% loss, 18 of 150 quinn phones waited over 5 s, at most 13.2. Of 150 Moorline
phones none did, and 4 waited over 2.2 s. A phone that waited in a gateway's queue of handshakes pays 1 to 1.7 s for a later loss.

**Cause.** A first sample is taken whole (RFC 9002 5.3), and nothing tells a packet that was held from a long path.

**Not fixed, and no change was tried.** Our own probes are 1.5 s apart at most, and a much smaller sample replaces a stale estimate. The
long waits are those of quinn phones, whose timer a server cannot set.

**Tests.** `a_finished_that_the_network_held_is_not_the_servers_round_trip` and `a_wait_for_the_servers_first_flight_is_not_the_clients_round_trip`,
expected to fail.
