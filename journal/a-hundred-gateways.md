# A hundred gateways, and real machines

## Questions for separate machines

One machine cannot answer these. Six gateways, two in each of three zones, are the fewest that can lose a zone or any two. A seventh machine has the phones.

1. Does Raft's state survive a power loss that drops unsynced writes, and a slow or a full disk? A killed process leaves its writes in the page cache.
2. Do the times for fail-over hold, with nobody wrongly taken for dead, when gateways have their own cores and zones are 2 ms apart?

The runs on one machine then left a third, which needs a hundred machines. A hundred processes on 12 cores are nearly idle or else starved.

3. With cores of their own and a real load, what does a publication cost at 4, 16, 40 and 100 gateways, and does the loss of a zone still take under a second?
