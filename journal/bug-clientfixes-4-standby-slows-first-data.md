# After a failover, what the new server sends first is late by a probe timeout (clientfixes-4): open

**Found by** a model that tested the fixes to the clients.

**How it shows.** 500 KB sent at once from 100 ms away took 1.31 s from CONNECTED, where they took 0.86, with 10 packets counted as lost: 3 of 3.

**Cause.** It is the cost of [confirming nothing in standby](bug-leads-1-standby-confirms-data.md). Those packets are never recorded, so the
server's window stays full until it probes.

**Not fixed, and no change was tried.** That fix stays, since false confirmations are worse. The cure would keep the packets' numbers and
times aside, and record them at the take-up, leaving out any with a datagram or with data that is withheld for another reason.

**Test.** `what_a_candidate_has_kept_is_confirmed_as_soon_as_it_is_taken_up`, expected to fail.
