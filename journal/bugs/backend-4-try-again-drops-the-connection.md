# backend-4: `TryAgain` for one room ended the connection

**Found by** a model that built a studio's backend from the manual.

**How it showed.** After 5 s a download failed with "nothing arrived from the peer".

**Cause.** A room that waited to ask again counted as unanswered.

**Fix.** `TryAgain` has a code of its own, and other rooms count as answers. The error now says "the peer did not answer". [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `a_room_that_is_told_to_try_again_costs_no_connection` and `a_join_that_hangs_costs_the_connection_only_once_no_other_room_hears_anything` in the simulator's `resume/tests/redials.rs`. The second was seen to fail before, as were those of pages.
