# What a close confirms, and what a drain waits for

Four faults of `c359ef6` had one root: a closing connection was an open one that refused sends. Each has a test in
`faults/own_close.rs` or `faults/drained_requests.rs`, 13 of which failed before the change.

## A close that confirmed discarded bytes

`close` asked whether anything was still unacknowledged. A reset stream has nothing, so the bytes that it threw away
counted as delivered: after a dropped writer, a backlog's overflow, an eviction or the peer's STOP_SENDING. The simulator's
rule left out the same streams, and so agreed.

The connection now remembers that it has discarded accepted bytes. Only the sender's own reset before the close is excused.
A stream that the peer stopped counts if bytes were unacknowledged, and [since a later fault](bugs/handles-2-close-without-fin.md) if only its FIN was.
Bytes that were queued for a stream which had failed meanwhile count too.

| A reset after `close` | Outcome |
|---|---|
| Obey it, and report `delivered: false` | Not built. It is honest, but `send; close; drop` is how programs say goodbye, and the notice would still be lost. |
| Ignore a dropped writer, and obey an explicit reset | Not built. It needs a second operation, to save a close from waiting for a stuck stream. `abort` does that. |
| Ignore both | Kept. `finish` was refused from then on already. The reader sees the connection's error, never an end of stream. |

## A closing application was still given data

After `close(403)`, a peer that stopped acknowledging had ten more seconds of service.

| Option | Outcome |
|---|---|
| Acknowledge new data and drop it | Not built. The peer would be told of a delivery that nobody could read, which P1 forbids. |
| Stop every stream at the close | Not built. An ACK can still overtake the STOP_SENDING, and HTTP/3 takes a stopped control stream for an error. |
| Leave packets with new data unacknowledged | Alone it deadlocks two ends that close at once, and a peer whose window fills cannot send the credit that our backlog needs. |
| That, and stop a stream that still sends a round trip after the close | On loopback a held ACK takes longer, so a drained echo's writer got `Stopped` in place of the drain's code. |
| The same after three probe timeouts, and half a second at least | Released. An ordinary close is over by then, but one that an outage held up [lost data](bugs/record-2-close-stops-streams.md). [Replaced](discarded-data.md). |

Other frames in a refused packet stay unacknowledged too. A server that kept moving between workers while both ends closed had its client
retire IDs faster than that was acknowledged, until the client gave up with CONNECTION_ID_LIMIT_ERROR (seed 109764). Repeating the ACK
beside new IDs was a wrong guess. A closing connection now keeps its IDs.

The price: two ends that each send a last message and close within a round trip used to read both. Now both get an error.

## A drain that cut requests off

This is 0.1.0's drain. [Its guesses have since been replaced](drains.md).

A drain was `close` at a rate. So a request that had been read could not be answered, and one unread stream kept the phone in
that state for 10 s. Now the connection is served as usual until nothing is under way, and the flush that follows takes one round trip.
The transport sees no messages, so it goes by streams:

| A stream | Holds the close |
|---|---|
| has a backlog or a waiting writer, or the peer has finished it and we have not | until the drain's patience ends |
| has brought bytes in the last second, and has had no answer at all | likewise, as an upload |
| is in use both ways | for one second, since a match never falls quiet |

[Transfers and unread bytes](bugs/handles-3-drain-cuts-transfers.md) were added later.

Patience is what is left of seven eighths of the drain once the last connection's turn has come, so it is at least an eighth. It is the
same for every connection: those that use it up are closed at the drain's rate too, and not together at the deadline. They then
get three probe timeouts to flush. Streams are looked at every 100 ms, in place of a count that every packet would have to maintain.

A rate of 0 was rounded up to one a second, with the first at once. The interval is now kept in place of the rate.

## A code that did not reach the peer

- A client is established before its Finished leaves. An abort then dropped the Finished, and the server saw a failed
  handshake. Abort and shutdown now let that one flight go first. If it is lost, the server still gets only APPLICATION_ERROR, which
  RFC 9000 10.2.3 requires. Holding `on_established` back instead would have cost every client a datagram.
- A shutdown replaced the code of a close that had begun with NO_ERROR. It now keeps it.

## Refusals

RFC 9000 has one code for a refusal, and other stacks would not know a private one. So the reason phrase says `draining` or
`overloaded`, and `ConnectionError::refused` reads it.

## Two faults of drains under overload

A record of real gateways found both. Each has a test in `faults/drained_requests.rs` that failed first.

**Room streams seemed to be reset with `dropped_code`**, 0.8 to 1.1 s into a drain. Members that trail their group were a wrong
guess: the phones count a STOP_SENDING as a reset. A flush that overload stretched past half a second stopped each stream that
was still talking, as above. A reader that was dropped, because its sends had begun to fail, did the same. A drain's flush now sends
neither, and leaves the data of such a stream unacknowledged. It can do without them: a connection that needs credit counts as under way
and is not flushed yet, a peer that closes at the same time sends its own stops, and `close_timeout` bounds the rest.

**A request was cut off at 3.33 s of 4.** Equal patience ended the first connections' service early by the whole spread of the closes. All now
have until 200 ms before the deadline, in place of the patience above. Three probe timeouts would suit each path better, but overload stretches them
to seconds, just when answers are late. The price: connections that are stuck close together, and a close that is then lost may not be repeated.
