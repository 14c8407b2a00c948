# peaks-2: rooms that players had left filled the memory budget

**Found by** a model that tested the cluster at its limits.

**How it showed.** After 100,000 rooms were entered and left, an empty gateway of 64 MiB refused newcomers.

**Cause.** A seat was kept for 10 minutes with its room, whatever memory was left.

**Fix.** While vacant seats take over a quarter of a node's share, it lowers the part of their time that they are kept, and as a leader logs that. A seat that has left gets the square of that part, so it goes first. No seat goes within 2 s.

**Test.** `rooms_that_players_have_left_stay_within_the_budget` in `moorline-log/tests/history.rs`, which failed before.

**Cost.** A seat that is forgotten early makes its undecided messages unknown. Only a leader can decide this, so a gateway with a far smaller budget than its siblings can still fill it.
