# handshake-3: a ClientHello whose second datagram is late passes the ration

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** With 500 such hellos a second and an RSA-4096 key, established phones' p99 was 500 to 792 ms, and no Retry was sent.

**Cause.** Only a handshake's first datagram waited for spare time. A later one went straight to its connection, which signed at once.
So did a second ClientHello, and a client's certificate.

| option | verdict |
|---|---|
| Put later Initials in the queue of newcomers | A take-over holds that queue, and waits for these very handshakes. It also leaves certificates out. |
| Have the connection put its TLS call off | It would have acknowledged bytes that it has not read. The last release would not read them after a roll-back. |
| **A queue of their own, served in turn with newcomers** | Chosen. A take-over spools it like the other. |

**Fix.** `intake/later_flights.rs`. A long-header datagram waits there while rustls is at work for its connection. The older of the two queues
goes first, so this work lengthens newcomers' wait and brings on Retry and refusal. A Finished that the server has foreseen still
waits for nothing. Our first version missed the datagrams that a flow which is behind defers to its turn, and the test showed it.

A datagram that reaches another worker than its connection's is still opened in that connection's turn. With steering only one that a
sibling has forwarded can.

**Tests.** The first two in the core's `secrets/ration.rs`. Both failed before. The script's p99 is now 15 ms (one run, on a busy machine).

**Cost.** Under a flood, a client with a certificate waits for spare time twice. One more branch for each datagram; not measured.
