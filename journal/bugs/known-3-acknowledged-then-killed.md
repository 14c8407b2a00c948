# known-3: a killed gateway loses what it has acknowledged

**Open,** but a member that finishes its stream [no longer gets a false `Ok`](../receipts-for-raw-members.md). Found by the outside check of 0.2.0, a model. `a_killed_gateway_loses_nothing_that_it_has_acknowledged` is expected to fail.

**How it shows.** A phone's `close` or `delivered` is `Ok`, its gateway is killed, and nobody hears its last messages.

## Only a later ACK can close it

A phone's `delivered` rests on ACKs alone. Take any gateway that may send the ACK for a message before it has *heard* that another machine has it. Let every packet
between it and its siblings be lost from the message's arrival on, and kill it just after the ACK. The phone sees what it sees in a healthy run, so it reports `Ok` and may
exit. Every other machine sees what it sees in a run with no such message. Nobody can deliver it, or tell that it was lost.

So sending the copy first, without waiting, only narrows the gap. The verdict must wait for a sibling's answer:

| Option | Why it was not built |
|---|---|
| Withhold the ACK until the keepers have the message | An ACK covers a packet, with all its streams. A room that waits 2 s for a keeper would look like loss to the phone, and stall its other streams. RFC 9000 §13.2.1 allows only `max_ack_delay`. Bytes that no handler has read, or half a message, would have to be copied too, or a message larger than the phone's congestion window would never arrive. |
| A receipt for each stream, on which `delivered` waits | It stalls nothing else, so the ACK is not the only way. But it needs a new phone, and does nothing for another stack. [Receipts](../withheld-acks.md) were once built for another purpose, and lost. |
| Reset every room that the dead gateway had a member in | It tells the hearers, saves no message, and makes one fault end members everywhere. |

The answering FIN is such a receipt already, for every stack. With [two keepers](../second-copy.md) it holds through any one fault.
