# After a failover, what the new server sends first is late by a probe timeout (clientfixes-4)

**Found by** a model that tested the fixes to the clients.

**How it shows.** 500 KB sent at once from 100 ms away took 1.31 s from CONNECTED, where they took 0.86, with 10 packets counted as lost: 3 of 3.

**Cause.** It is the cost of [confirming nothing in standby](leads-1-standby-confirms-data.md). Those packets are never recorded, so the
server's window stays full until it probes.

**Fix.** A standby keeps the numbers, times and marks of up to 64 such packets aside, and acknowledges them when it is taken up. It leaves out any with a datagram, which
was dropped, or with data that was refused. One that is dismissed has still confirmed nothing.

**Rejected.** A PING at the take-up would have the server repeat it all, after two more round trips and with a smaller window.

**Test.** `what_a_candidate_has_kept_is_confirmed_as_soon_as_it_is_taken_up`, which failed before. The 500 KB were not timed again.

**Cost.** The server may take one round trip for longer than it is, by the time that the standby lasted.
