# tallies-5: a pause of a move's target gave the member code 3

**Found by** a model that tested the cluster from outside.

**How it showed.** The target was paused for 7 s and then refused the record. Back on its source, the member was reset.

**Cause.** The source gave the member's place up as soon as the target was out, and the home trimmed its log.

**Fix.** The source keeps the place while a move has no answer. It still gives it up once the room would have to wait: 256 KiB on, or sooner if the home is short of memory. A dead target would otherwise stop the room.

**Test.** `a_member_keeps_its_place_while_the_target_of_its_move_is_paused`, which failed before. `a_room_does_not_wait_for_a_member_whose_move_has_no_answer` guards the bound.

**Cost.** Such a room's keepers hold up to 256 KiB more until the answer. Not timed.
