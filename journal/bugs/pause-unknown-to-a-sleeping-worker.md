# A connection that changed worker after a pause took the pause for a round trip

**Found by** seed 179947939100896, within an hour of the new rule `P5 round trip`.

**Cause.** A worker knows of a pause by being late, and one that had nothing to do is not. A connection that moved there timed a packet from before the pause, and its estimate went from 0.24 to 1.74 s.

**Fix.** Each partition publishes when its last stall ended, and one that is handed a connection takes the latest.

**Test.** `a_pause_is_no_round_trip_for_a_connection_that_then_changes_worker` plays the seed, and failed before.

**Cost.** If only a sibling had stalled, the other connections here lose one flight's samples, and slow peers get the grace that follows a stall.
