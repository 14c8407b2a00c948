# specs-3: behind a firewall that passes only handshakes, TCP was never used

**Found by** a model that tested the product against its specifications.

**How it showed.** 12 of 12 failovers made 139 connections by UDP, and had no byte echoed.

**Cause.** UDP won every race, and a client may not migrate before its handshake is confirmed (RFC 9000 9).

**Fix.** A kind of route that falls silent before the confirmation goes last for ten minutes, and waits as another network does. The first connection still cannot move: it is told of the silence, and a failover replaces it.

**Test.** `a_failover_goes_by_tcp_if_udp_is_cut_after_each_handshake`, which failed without the fix. The finder's script passed in one run, as did its control: each of 4 phones had one connection by UDP and then one by TCP.

**Cost.** After a server's crash in that round trip, dials begin on a worse route, which may be metered, and return some 3 s later. It was not timed.
