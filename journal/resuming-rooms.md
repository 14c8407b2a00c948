# Rooms that resume

## The problem

A phone takes an ACK for a receipt. From that ACK until a room's keepers have the message, its gateway is the last holder, and a kill loses it.
Four known issues had that cause, and no fix in the gateway could reach them. A trial backend also had to write framing and rejoining in three languages,
and made its gateway dial itself in order to hear a room.

## What a prototype showed

The prototype kept each message on the phone until the log confirmed it, fenced the old stream at each join, and replayed from a position. It ran on the
old cluster's groups, and every gateway kept every room's state. Four gateway processes and 2,000 phones shared four busy cores. Rooms had 8 players,
each sending four 32-byte messages a second over a 40 ms round trip. Rows are single runs unless marked. The checker saw only what applications said and heard.

| Fault | Raw groups, joining again | Resuming rooms |
|---|---|---|
| SIGKILL, three runs | 3,201 to 3,207 of 80,000 messages lost | None |
| Its phones' silence, p50 / p99 | 1.7 / 2.0 s | The same. 1.3 / 1.7 s with a `silence_threshold` of 300 ms |
| A pause of 3 s | 5 lost, 22,267 deliveries out of order, 3,181 heard by their senders | None. 3,144 late copies were fenced |
| Cut from the cluster for 8 s | 8.6 s of silence, 109,222 deliveries missed | 2.0 s, none missed |
| 500 phones out for 10 s, idle timeout 6 s | 12,259 lost | None |
| Three kills, a pause, 2% loss | 21,485 of 352,119 lost | None |
| An outage past the history | | 500 gaps told, no message lost |
| Past the seat's life too | | 12,369 unknown, of which 9,194 unheard |
| Two of five killed together | | 776 gaps told, 5,117 unknown, of which 3,820 unheard |
| 5,000 of 20,000 phones dial again | Back in 3.8 s, 1,725 lost | 4.3 s, none |
| Four players in Chromium, a kill and a pause | | All 1,600 messages, in order |

| For each message | Raw groups | Prototype |
|---|---|---|
| Gateways' CPU, three runs | 116 to 124 µs | 136 to 146 µs |
| Down to phones | 595 to 606 B, 7.2 to 7.5 datagrams | 601 to 606 B, 7.3 to 7.4 |
| The same, confirming at once | | 630 B, 8.0 |
| Quiet rooms of two, both ways | 294 B, 4.4 datagrams | 371 B, 6.6 |

It posted to each member and polled its rooms every 25 ms, which probably was the extra CPU. That was not profiled.

## Wrong guesses

- **That sequence numbers are enough.** They are not once messages can expire or be refused. With numbers in place of the fence the checker found 126
  duplicates, probably because an expired message frees its number. A join that goes through the log makes the seat's count final, and messages then need no numbers on the radio.
- **That requests could run exactly once.** After one pause, 161 of 5,969 ran again. Only the application's own transaction can make that harmless, so each request has a stable ID.
- **That the phone's copy is enough for any fault.** When both of a log's copies died, messages that others may have heard could not be sent again. That needs a log with three copies.
- **That a cut-off gateway's phones would leave by themselves.** It answers their packets, so they waited 9 s. When it closed them, they waited 2 s.
- **That a "new seat" flag would do.** It is lost with its WELCOME. Phones compare seat numbers.

The checker also failed with no replay, with no resending and with no fence, so each of the three is needed.

## Honest receipts for stock phones

| Option | Outcome |
|---|---|
| Hold only the ACK of a member's FIN (19 lines) | With 400 quinn phones and a gateway that was cut and then killed, false receipts fell from 283 to 0, and the median wait stayed near 1 ms. But a keeper's kill gave 5,568 false losses and congestion events, where there had been none. |
| A negotiated receipt | Not built. It needs our client, which has rooms. |
| Await the answering FIN | No false answer in any of four runs, and no change on the wire. |

Stock phones keep the last. A held ACK also misses an unfinished stream and a FIN that comes before the join, and passes `max_ack_delay` in a fault.

## What was built

[The ledger](ledger.md) is the room's state, and [the gateway's side](rooms-layer.md) serves it. [The protocol](../crates/moorline-rooms/PROTOCOL.md) has the phone's rules.
