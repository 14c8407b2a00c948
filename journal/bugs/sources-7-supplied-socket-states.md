# A supplied socket in an unexpected state spun, stalled or hung the client (sources-7, connectors-5, clientfixes-8)

**Found by** a model that read the sources of our dependencies (sources-7), and one that tested the clients and connectors (connectors-5).
One that tested these fixes found the last row (clientfixes-8).

| The host had | It showed as | Cause | Fix |
|---|---|---|---|
| Set `IP_RECVERR` | 100% of a core after one ICMP error | Nothing reads that queue, so `poll` never waited | The option is cleared, and see below |
| Closed its socket on Mono, as it is told to | The same, 6 of 6 | Mono first shuts it down, and the duplicate then always reads as ready | See below |
| Asked for timestamps | At most 620 KB in 15 s | They filled the 96 bytes for control messages, so a GRO batch read as one datagram | 576 bytes hold every message of fixed size |
| Made its duplicate blocking | No event at all | Duplicates share `O_NONBLOCK` | Each call has `MSG_DONTWAIT`, except on Windows, which has no such flag |
| Passed a TCP socket (a lead) | OK, and then silence | No check | It is refused |
| Asked for timestamps of sends, or set `UDP_CORK` | Deaf after 10 MB, or no connection | The queue of errors took the receive buffer | Both are cleared on Linux, when the socket is supplied |

A socket that `poll` reports with an error or a shutdown is from then on watched through an edge-triggered epoll instance of its own.
That is one mechanism for every condition that no read clears.

**Rejected.** Draining the queue of errors: it does nothing for Mono. Edges for every socket: a standing registration makes each send
4% dearer. Clearing each option that adds a control message: the list would never be whole, and the host shares them.

**Tests.** `crates/moorline/tests/supplied_sockets.rs`.

**Cost.** 30 KB more for each worker, mostly untouched. Not measured.
