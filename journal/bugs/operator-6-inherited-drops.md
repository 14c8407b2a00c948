# operator-6: a successor reported its predecessors' socket drops as its own

**Found.** By a model that tested the operator's tools. Three successors, each with 7 datagrams received, each reported 12,719 dropped.

**Cause.** The kernel's count belongs to the socket, and a worker's last reading began at 0.

**Fix.** The commit takes the count as its baseline.

**Test.** `a_successor_does_not_count_what_its_sockets_dropped_before`.

**Cost.** Drops during the freeze itself are counted by neither process.
