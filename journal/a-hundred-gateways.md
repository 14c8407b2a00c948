# A hundred gateways, and real machines

## Questions for separate machines

One machine cannot answer these. Six gateways, two in each of three zones, are the fewest that can lose a zone or any two. A seventh machine has the phones.

1. Does Raft's state survive a power loss that drops unsynced writes, and a slow or a full disk? A killed process leaves its writes in the page cache.
2. Do the times for fail-over hold, with nobody wrongly taken for dead, when gateways have their own cores and zones are 2 ms apart?
