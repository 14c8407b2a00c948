# Stops kept a narrow path from being given up

**Found** by the simulator: seed 9200036873, `P1 hang`, one of 250,000. A model that reviewed the transport traced it.

**How it showed.** A path narrowed below 1,200 bytes while a client had a hundred stops to send. It sent full packets for minutes, and never ended with NO_VIABLE_PATH.

**Cause.** The watch for a narrow path follows one stream's oldest lost bytes, and needs 16 losses of bytes. Stops go ahead of repairs, and filled every packet. So those bytes never left again, and were never lost again.

**Fix.** While bytes are watched, the loss of any ending or limit counts too. The watch still ends as soon as those bytes or any full packet arrive, so a wide path cannot be blamed.
The reviewer would rather watch packets' sizes whatever they hold. That was not built.

**Test.** `a_narrow_path_is_given_up_although_stops_fill_every_packet_ahead_of_the_lost_bytes`, and the seed. Its first drafts had a Moorline server, which heard nothing and timed out: a raw one keeps talking. The next passed without the fix, since probes repeated the bytes until an ACK came.

**Cost.** One comparison for each lost frame. Not timed.
