# wakers-2: one lost request stalled or timed out the session of another stack that sent streams behind it

**Found by** a model that tested clients' suspends, routes and sessions on real processes. **57bc7059 caused it,** which was the fix for the last of [web-12](web-12-early-streams-in-a-take-over.md).

**How it showed.** At a round trip of 60 ms, a quinn 0.11 client sent its CONNECT and then unidirectional streams, as the draft allows. Only the request's datagram was lost, once.
Browsers do not meet it, since a page sends nothing before `ready`. The times include the handshake and 0.4 s of the client's own sleep.

| Streams of 5 or 20 KB | 846982ac | With 57bc7059 | Now |
|---|---|---|---|
| 8 | 0.7 s | up to 1.1 s | 0.7 s |
| 12 | 0.7 s | up to 9.8 s | 0.7 s |
| 16 | 0.7 s | all closed at 10 s: "no session began in time" | 0.7 s |

**Cause,** from reading. That fix withheld the ACK of each early stream's first byte. quinn sends its streams by turns, so every packet of its first window had one.
Each counted as lost and shrank the window, and their repairs, never acknowledged either, came ahead of the request's turn.

**Fix.** That wait is undone, so web-12 is open again. A healthy client's session that dies of one lost datagram is worse than bytes that are dropped with a session that never began.
A FIN still waits. [web-14's](web-14-withheld-acks-hide-a-lost-answer.md) PING and its share of repairs stay, since a flight of FINs needs them too. A client of ours still opens no stream ahead of its session.

**What failed.** [The PING](web-14-withheld-acks-hide-a-lost-answer.md) was meant to cover this. It can show the sender its loss, but cannot choose which stream it repairs first. The fix's tests had only our own sender, whose order we could change.
Three cures were thought through and not built:

- To withhold for only some packets, or some time, leaves web-12 open past that threshold, and still shrinks the window.
- To withhold a later byte instead lets a short stream through, and the sender still has nothing but withheld packets to repair.
- To stop early streams fails a healthy client's streams for one lost datagram.

**What is left.** Both are as in 846982ac. Sixteen streams of 1,100 bytes, with FINs in half of the sessions, take up to 1.6 s. With 24 streams behind a lost request, the session is closed with
"too many streams came ahead of their session", so the finder's script still reports 24 of 96 failed, as it does for 846982ac.

**Tests.** `a_flight_of_unfinished_streams_behind_a_lost_request_is_acknowledged_and_read_after_its_repair` failed without the fix. It checks the ACKs, and does not play quinn's order of repairs: the finder's script did that.
`an_early_streams_first_byte_is_never_acknowledged_…` went with the rule that it checked, and web-12's test is expected to fail again.

**Cost.** web-12.
