# callers-4: a client with more than 16 servers never left a dead port

**Found by** a model that tested the clients. It was a regression from the fix of [lines-3](lines-3-and-4-rebinds-beside-a-lost-connection.md).

**How it showed.** One client echoed with 20 or 40 gateways, and its port was dropped both ways. It took no new socket, and every connection timed out. With 16 all went on after 8.5 s.

**Cause.** Each reachability probe had a socket, and the 17th closed the oldest unread. Silent servers come round in the same order, so every probe was closed before it was judged.

**Fix.** No probe is given up before it has been judged. Past 16 sockets, further probes share the newest, and an answer is matched by its source.

**Rejected,** by reasoning. Reading a probe before closing it misses answers that are still on their way when all servers fall silent together. Keeping the first 16 lets dead servers hold every place.
One socket for all would ask a server from the same port each time, and that port may be dead too.

**Test.** `a_client_with_many_servers_leaves_a_dead_port_whichever_of_them_are_alive`, with 17 and 40 live servers, and with one live among 40. It failed before, at 0 of 17.
The finder's script: 40 of 40 go on, and so do the 2 live of 20, after 8.5 s (one run each).

**Cost.** A map entry for each silent server. The bound on sockets is the same.
