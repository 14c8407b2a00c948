# A listening phone stalled for 10 s after a change of address (streams-9, leads-7, K23)

**Found by** a model that tested the core's streams, and by one that followed up seed 132034387.

**How it showed.** A NAT changed the phone's port, one ACK arrived from there, and 100 ms of loss followed. Or the phone migrated and its PATH_RESPONSE was lost.
Ticks then stopped until the keep-alive.

**Cause.** A server may send an unproved address only three times what came from it. It spent that on challenges that were lost. The phone had nothing in flight, and so no reason to speak.

**Fix.** Only the client can end this. It sends a PING when nothing has come for 1.25 s, if it had sent three lone ACKs without such a gap, or a PATH_RESPONSE.

**Rejected.**
- Spacing the server's challenges out. It can afford two, so some outage always outlasts them, and a single loss would cost a second instead of a probe timeout.
- Passing the limit when only the port has changed. RFC 9000 8 forbids it.
- A PING after every lone ACK. It closes the gap below, but doubles the packets of every quiet phone, and wakes its radio.

**A quiet phone** that acknowledged a single message from a new port, just before an outage, still got the next one only after its keep-alive. The server now keeps the last challenge
that it can afford until it has something to send. `a_quiet_phone_gets_its_next_message_after_a_rebinding_and_an_outage` failed before. That message pays a round trip more if the first challenge was lost.

**No fix at the server** if that next message falls into the outage too: an ACK of 42 bytes pays for two challenges, and any two can be lost. The phone would wait as long if its NAT had changed the port in silence.
So [the phone's ACK now pays for more](K43-quiet-phones-last-ack.md).

**Tests.** `a_listening_phone_gets_its_ticks_again_after_a_rebinding_and_an_outage` and `a_phone_whose_path_response_is_lost_is_heard_from_again`, in
`moorline-core/tests/faults/unanswered.rs`. Both failed before.

**Cost.** One PING and its ACK after each download, run of ticks or change of address, also with keep-alives off. CPU not measured.
