# dials-7: with long frames, a failover spent 10 s on each dead server

**Found by** a model that tested the clients and connectors. engine-3's fix caused it, and its file had called that a cost.

**How it showed.** 11.2 to 11.4 s with frames of 600 ms, where 0.2.0 took 3.5 s.

**Cause.** Every stall began `dial_timeout` anew.

**First fix, replaced.** Only one stall in each dial began it anew. The script still failed, at 5.8 to 6.0 s, and with frames of 2.5 s on TCP a phone skipped healthy servers.

**Fix.** The limit passes in four parts. An absence takes one at most, and none if the dial's next step waited for it. [The options](../dials-and-long-frames.md).

**Tests.** `a_client_whose_every_frame_is_long_still_leaves_a_dead_server` now allows four frames of 600 ms, not nine. It and `a_client_whose_every_frame_is_long_reaches_its_first_server_by_tcp`
failed with the first fix. The finder's script gives 3.5 to 3.6 s, as 0.2.0 did, and its control 2.3 to 2.4 s.

**Cost.** A dead server takes four frames of over 500 ms, and one more for each route that is tried.
