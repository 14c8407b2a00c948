# tallies-2: after a move, a FIN passed a neighbour's earlier message

**Found by** a model that tested the cluster from outside.

**How it showed.** A member moved and finished, and got a clean FIN without the "goodbye" that its neighbour had said before.

**Cause.** That of [tallies-1](tallies-1-mover-overtakes.md).

**Fix.** The same, and the same is left open. A close in that wait publishes an empty entry, and ends the feed behind it.

**Test.** `a_fin_after_a_move_follows_what_a_neighbour_said_before` and `a_close_after_a_move_follows_what_a_neighbour_said_before`, which failed before.

**Cost.** The same.
