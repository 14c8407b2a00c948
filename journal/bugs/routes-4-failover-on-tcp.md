# routes-4: a failover on TCP ended a living connection after an outage

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** After outages of 2 to 14 s, 12 to 16 of 36 phones gave up their connection for a new one to the same gateway.

**Cause.** The silent connection had two round trips to answer by a tunnel that was in TCP's backoff, while the candidate had a fresh one. A connection on UDP lost in the same way if only TCP came back.

**Fix.** A candidate's success has the silent connection dial a tunnel and probe its other routes at once. If either is on TCP, or their networks differ, it also gets the time that the candidate's dial took, and at least four more round trips.

**Test.** `a_failover_keeps_its_connection_through_an_outage_after_which_only_tcp_works`, which failed without the fix. The finder's script passed in one run, as did its control: 0 of 36 lost their connection, and none with gateways of 0.2.0.

**Cost.** On TCP a dead server is left later, by the time of one dial. It was not timed.
