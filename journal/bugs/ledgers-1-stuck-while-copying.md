# ledgers-1: a recruit whose worker stuck held up its shards for good

**Found by** a model that checked a record of rooms under faults.

**How it showed.** A gateway's worker stuck while it took copies. Other gateways' rooms stood still for as long as it did.

**Cause.** A snapshot makes both ends of its link late, so the planner excused both on the recruit's word. A stuck gateway's control thread repeats its last report, and with it that word.

**Fix.** Only the accuser's own word excuses a peer. A recruit answers unasked at each tick in which a piece has come, so its leader sees whether the snapshot moves.

**Test.** `two_that_a_snapshot_makes_late_for_each_other_keep_their_copies_until_it_stops_coming` and `a_leader_sees_for_itself_whether_its_snapshot_moves` in `moorline-log/tests`.

**Cost.** A few bytes in each tick of a snapshot. No frame is new.
