# tallies-1: a move reordered one gateway's messages

**Found by** a model that tested the cluster from outside.

**How it showed.** Two phones of one gateway said "first" and "second". It got SIGTERM while its path to the home dropped packets, and the room heard "second" first.

**Cause.** The target sent the mover's entries at once, while its neighbours' earlier ones were still in the source's queue.

**Fix.** The target holds them, and what is queued behind them, until the source says that its queue has passed those (`replica/overtaking.rs`). Holding the move back instead was not built: a busy room's queue is never empty.
**Still open:** the wait also ends if the source goes out, loses its link to the target, or has had no home for 3 s, or it would stop the room on the target. And 0.2.0 takes no part.

**Test.** `a_member_that_moves_does_not_pass_what_a_neighbour_said_before`, which failed before. Mild seeds now judge movers' order too.

**Cost.** Two short frames for each member that moves. What it says at once waits a round trip between the two gateways, or for as long as the source's queue is behind. Not timed.
