# A finished member that moved was reset with code 0

**Found by** a model that tested groups from outside.

**How it showed.** On the handles, 19 to 39 of 40 members that had finished just before an evacuation got a reset, and no FIN.

**Cause.** The handles rejoin every stream that is still owed its group's last messages. A finished member has no seat to claim, so `rejoin` made a member of the local group of that name, and its drop reset the stream.

**Fix.** After a change of gateway `rejoin` never falls back to a local group. It gives a member that can only publish, and the restored seat feeds the stream.

**Test.** `a_member_that_moves_after_it_has_finished_gets_its_rest_and_its_fin_and_nothing_of_a_local_group`, which failed before.

**Script.** That of rooms-1 passed 1 of 1, and its control passed 1 of 1.

**Cost.** None known. Not timed.
