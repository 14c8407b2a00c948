# Bytes that crossed a stop were confirmed (K2)

**Found by** a model that read the code a second time. The manual excused it.

**How it showed.** A reader stopped a stream, and its transport acknowledged and discarded what came next. If the STOP_SENDING was lost or
late, the sender's `delivered` or `close` gave `Ok`. If the FIN had overtaken a lost packet, no stop was sent at all.

**Fix.** Until the stop has been acknowledged, every ACK that may cover such bytes has the stop ahead of it, in the same packet.
[Data that nobody will read](../discarded-data.md) has the options, and the first attempt, which failed.

**What stays.** Bytes that were acknowledged *before* the reader gave them up are confirmed, since it could have read them.

**Tests.** `bytes_that_cross_a_lost_stop_are_not_confirmed` and `a_stop_is_sent_although_the_fin_has_overtaken_lost_bytes` in
`moorline-core/tests/faults/given_up.rs`. `P1 false confirmation` now judges stopped streams, with the planted bug `stopped-data-acknowledged`.
It judges a stop that is made through a handle too, which it used to excuse. [A quinn sender](recloses-1-ack-without-stop.md) needed more.

**Cost.** Not measured. For a round trip after a stop, ACKs are a few bytes longer and are themselves acknowledged.
