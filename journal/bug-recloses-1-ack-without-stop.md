# An ACK left without its stop, and quinn forgets a stop (recloses-1, recloses-2)

**Found by** a model that tested the second design for [discarded data](discarded-data.md).

**recloses-1.** A stop that did not fit was left out, and the ACK went all the same. That was taken for a case of hundreds of stops. But a packet to an
address that is not validated yet has about 100 bytes, so one stop was enough: after a NAT rebinding 19 of 20 phones were told `Ok` for discarded bytes.
Now such an ACK waits for more room or fewer stops. It costs that ACK's delay, which was not measured. The test is
`no_ack_leaves_without_its_stops_although_they_do_not_fit_in_one_packet` in `moorline-core/tests/faults/given_up.rs`.

**recloses-2, open.** If the first stop is lost, a quinn sender gets the stop and its FIN's ACK in one packet, and its `stopped()` then says that all
arrived, for 20 of 20 phones. The release did the same. The cure is to hold that ACK until the stop has been acknowledged. That was the first design, and
[cost quinn's other streams seven eighths of their speed](bug-closes-1-to-6-withheld-acks.md). Holding only a FIN's ACK was not tried.
`a_discarded_fin_is_acknowledged_only_once_the_stop_has_been` is expected to fail.
