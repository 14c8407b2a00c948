# trails-7: a successor's first `RoomControl` call failed and did nothing

**Found by** a model that followed up other testers' leads.

**How it showed.** 136 of 180 kicks that followed `serve` at once gave `Unconfirmed`, and the player stayed.

**Cause.** The predecessor's rooms are restored in a stripe's first turn. That replaced the node, and failed the commands that it held.

**Fix.** Until a stripe's first flush, commands wait outside its node.

**Test.** `a_successors_first_orders_reach_the_rooms_that_it_has_taken_over`. It failed on 0.3.0.

**Cost.** One branch for each command.
