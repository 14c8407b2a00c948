# asides-3: two kinds of mover still passed their neighbours' messages

**Found by** a model that tested the cures of rooms from outside. Seed 179951128100015 of `--groups` found the second.

**How it showed.** As [tallies-1](tallies-1-mover-overtakes.md).

**Cause.** The source knows a mover by its kept place. One whose join had no answer had none. And one that was refused had none any more, while its target still held copies of its entries.

**Fix.** The first stays until its neighbours' messages have come back. A target that refuses drops those copies.

**Test.** `a_member_that_moves_before_its_join_is_answered_does_not_pass_a_neighbour_either` and `a_gateway_that_refuses_a_member_sends_nothing_past_its_neighbours`, which failed before.

**Cost.** Such a move waits a round trip. Not timed.
