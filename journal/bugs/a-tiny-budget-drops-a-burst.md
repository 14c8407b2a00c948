# A tiny budget dropped a burst on a worker that was a moment late

**How it showed.** Fresh seeds began to fail `P3 decrypt`: three in about 60,000. Seed 179943027401471 was traced, at 435e7daf.

**Cause.** [The bound on waiting datagrams](../mass-move.md) is a quarter of the memory budget. That seed has a budget of 60,000 bytes and three workers, so each could
set 5,000 bytes aside. A worker that had been 2 ms late kept the first datagram of a burst, and dropped the second. It was repaired like any loss.

**Wrong guesses.** Old keys dropped too soon, and a packet lost from the queue in a move between workers. Both happened near it. Printing the counters of drops showed the cause.

**Fix.** Each worker may always set 256 KiB aside. What is over its share does not count against the budget, or a burst would evict others.

**Test.** That seed and 179943031600623 fail at that commit, and pass with only this change. No scripted test shows it.
