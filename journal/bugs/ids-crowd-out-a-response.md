# A phone sent packets without end on a route that it did not use

**Found by** the ferry's seed 280, as "partition 0 spins". A profile showed `PathManager::write_frames` and a tunnel.

**Cause.** A client's packet on another route begins with copies of its connection IDs. The answer to an unpadded challenge may be only three times that size, so the copies
left no room for the PATH_RESPONSE, which stayed due.

**Fix.** Only a full-sized packet carries the copies.

**Test.** `a_clients_unacknowledged_ids_leave_room_…`. The seed was the first test, but a change of its scene lost the case, and 1,200 others did not find it again.
