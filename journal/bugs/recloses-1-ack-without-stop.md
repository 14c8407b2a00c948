# An ACK left without its stop, and quinn forgets a stop (recloses-1, recloses-2)

**Found by** a model that tested the second design for [discarded data](../discarded-data.md).

**recloses-1.** A stop that did not fit was left out, and the ACK went all the same. That was taken for a case of hundreds of stops. But a packet to an
address that is not validated yet has about 100 bytes, so one stop was enough: after a NAT rebinding 19 of 20 phones were told `Ok` for discarded bytes.
Now such an ACK waits for more room, and [the stops are bounded](callers-1-many-stops-deadlock-acks.md). It costs that ACK's delay, which was not measured. The test is
`no_ack_leaves_without_its_stops_although_they_do_not_fit_in_one_packet` in `moorline-core/tests/faults/given_up.rs`.

**recloses-2.** If the first stop was lost, a quinn sender got the stop and its FIN's ACK in one packet, and its `stopped()` then said that all
arrived, for 20 of 20 phones. The release did the same. Now a packet that could complete the stream is acknowledged only once the stop has been, unless the peer
heeds warnings. Withholding alone was the first design, and [cost quinn's other streams seven eighths of their speed](closes-1-to-6-withheld-acks.md). So
ACKs stop short of that packet for up to a probe timeout, and the peer sees a delay and no loss. With `ecn` on that [took more](late-2-refused-requests-throttle-quinn.md).

quinn frees a stream whose FIN is acknowledged, so by our reading a program that first calls `stopped()` after that round trip is still told that all arrived.
Nothing that a receiver sends can mend that, and never to acknowledge would have quinn repeat its FIN for good.

**Tests.** `a_discarded_fin_is_acknowledged_only_once_the_stop_has_been`, and `another_stacks_fin_that_waits_…` in `given_up/peers.rs`.

**Cost.** Such a peer's ACKs come a round trip late, once for each FIN that crosses a stop.
