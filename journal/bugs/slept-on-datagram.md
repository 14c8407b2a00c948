# A worker that ran as a task slept with a datagram in its socket

**Found by** models that tested handshakes and HTTP/3: some requests on an idle loopback took 20 to 24 ms, and h3's `graceful_shutdown_closes_when_idle` missed its 100 ms.

**How it was traced.** The same exchange on our adapter, with a qlog at each end. The client sent a request at 3.8 ms, and the server read it at 26, when its ACK timer fired.

**Cause.** A [lent worker](../worker-as-a-task.md) yields after reading, so that tasks can answer in the same round. Each poll began by clearing the sockets' readiness, which is by edge.
In the middle of a round the sockets had been read already, so a datagram that came during the yield woke nobody. It lay there until the next one or the next timer.

**Wrong guess.** The figure is the ACK delay, so we looked for a send that waits for an ACK. A plain loop of requests does not show it: it takes two packets in a row, here a reset and then a request.

**Fix.** Readiness is cleared only between rounds, and before a sleep, where it starts another round.

**Test.** `a_datagram_that_comes_while_a_round_yields_is_not_slept_on`, which failed before. The exchange of h3's test took 49 to 91 ms in 16 runs, and now takes 3 or 4 in 8.

**Cost.** One more round when a datagram comes in the middle of one. Not measured.
