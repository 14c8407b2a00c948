# A wait in the handshake was taken for the round trip (K42, K48, K43)

**Found by** the models that wrote [the audit](../audit.md) and [the conformance tests](../conformance.md).

**How it showed.** With the Finished held for 2 s and then 10% loss, 18 of 150 quinn phones waited over 5 s, at most 13.2. A phone that waited in a gateway's queue
of handshakes paid 1 to 1.7 s for a later loss.

**Causes and fixes.**
- A first sample is taken whole (RFC 9002 5.3), and the average needs dozens to forget it. The first 1-RTT sample now replaces those of the handshake if it is under half of them.
- We had blamed quinn's waits on the same, wrongly. It stays backed off from its Handshake probes until any packet of its own is acknowledged. Its data was lost, it sent only a
  bare ACK, and nothing answers those. A bare ACK that follows two or more missing packets now draws an ACK and a PING, unless the worker is busy.

In two runs of 150 quinn phones none waited over 5 s, and the longest waits were 3.1 and 4.3 s.

**Rejected.** Replacing the estimate whenever the least round trip halves, and answering on a busy worker too. Each put a crowd that changes network past its 3 s.

**No fix.** Until a second sample comes, a held packet and a long path look alike. So a loss in the very first exchange still costs a probe timeout of up to 1.5 s.

**K43, 30% loss each way.** Of 150 Moorline phones none waited over 5 s, and the longest wait was 3.3 s. Of 150 quinn phones 5 did, at most 7.2 s (one run). A client that has heard nothing
probes at 1, 3 and 7 s, and a server cannot answer a ClientHello that it has not got. At that loss some phone in a few hundred passes any such bound, with either stack. We tried no change.
A later run, on a host at a load of 190, had none of 150 Moorline phones over 5 s. Of 150 quinn phones one was, and one was lost.

**Tests**, in `moorline-core/tests/faults/lost_finished.rs`. `a_wait_for_the_servers_first_flight_is_not_the_clients_round_trip` and `a_bare_ack_after_several_lost_packets_is_answered_…`
failed before. `a_finished_that_the_network_held_is_the_servers_round_trip_only_until_the_next_ack` replaces a test whose link stayed slow, so that its 2 s were the true round trip.

**Cost.** A PING and its ACK after a run of lost ACKs. Not measured.
