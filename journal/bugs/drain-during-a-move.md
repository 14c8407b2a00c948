# A drain that met an unanswered move

Both were found by reading the code for where a move meets a drain, and each has a test in `tests/cluster/moves.rs`.

**The endpoint never became idle.** A source reserves a slot for each record until the answer or the link's end. With a
paused target, the drain's deadline stopped the partitions first, so nobody freed the slot. A partition that stops now
frees them all. The seeds missed it because they restart a gateway after its drain, without asking whether it is idle.

**A refused connection could be cut off at once.** It was restored and mailed to a random partition. In between, no
answer was awaited and no partition held a connection, so each counted as finished. An endpoint that no longer accepts
now keeps the connection on the partition that restored it.
