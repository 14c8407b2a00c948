# lines-3 and lines-4: a lost connection kept the client's healthy one from a new socket

**Found by** a model that tested the clients, by reading the fix of [shares-2](shares-2-own-rebinds-spend-the-ids.md).

**How it showed.** One client had connections to two gateways, and lost the first. Then the network dropped the phone's flow. The
second connection was never rebound, and timed out after 30 s, where alone it moves after 8.5. It took a dead address (3, also in
`ddf82da`), or a first connection that was short of IDs (4, a regression from that fix).

**Cause.** A worker had one reachability probe, and the connection that fell silent first always took it. And a new socket needed
a spare ID from every connection, so one could forbid it for all.

**Fix.** Each silent server has a probe of its own, up to 16. A socket that is a guess is taken if any open connection can use it,
and those with no ID to spare stay on the old one, as a connection that may not migrate already does.

We had put the cost of the earlier fix at one port fewer, and thought of one connection only.

**Test.** `a_dead_server_does_not_take_the_probe_that_a_live_one_would_answer` and
`a_connection_with_no_id_to_spare_does_not_keep_another_from_a_new_socket`. Both failed without the fix.

**Cost.** Up to 16 sockets for probes in a silence, where there was one.
