# A burst reset a cluster group's only member

**Found by** a model that tested groups from outside.

**How it showed.** 8 MiB to one member that read 4 MB/s gave code 1 after 0.3 s. A local group delivered it.

**Cause.** The head stood in for the best reader on other gateways.

**Fix.** The home passes on the furthest real member's offset: [the design](../slow-beside-a-real-member.md).

**Test.** `a_burst_resets_no_member_that_is_as_far_as_any_other`, `a_member_that_trails_one_on_another_gateway_is_reset_but_not_for_a_game_server`. Each failed before.

**Script.** That of rooms-6 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Two short frames every 100 ms for a group that has backed up. Not timed.
