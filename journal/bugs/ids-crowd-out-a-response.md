# A phone sent packets without end on a route that it did not use

**Found by** the ferry's seed 280, as "partition 0 spins". A profile showed `PathManager::write_frames` and a tunnel.

**Cause.** A client's packet on another route begins with copies of its connection IDs. The answer to an unpadded challenge may be only three times that size, so the copies
left no room for the PATH_RESPONSE, which stayed due. We read that from the code, and the seed passes with this fix alone.

**Fix.** Only a full-sized packet carries the copies.

**Test.** That seed. No scripted test builds the case, so a change of the seed's course would lose it.
