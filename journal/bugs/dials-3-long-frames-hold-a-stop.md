# dials-3: a client with frames of over half a second never told of a dropped reader

**Found by** a model that tested the clients and connectors. The cure of the waits over a stop caused it.

**How it showed.** A hosted client that was stepped every 600 ms had not told its peer after 45 s. 0.2.0 took 5.4 s.

**Cause.** Each stall began the wait of 2 s anew, and each check followed a stall.

**Fix.** A check's own lateness is taken off the wait, so each check counts for its 250 ms, and the wait ends after 12 to 16 frames however long they are.

**Siblings.** [dials-7](dials-7-long-frames-keep-a-dead-server.md) had the same fault. A silence was already excused only once.

**Test.** `so_it_does_from_a_phone_whose_every_frame_is_long` failed without it. The finder's script and its control passed one run each: the server was told after 9.6 s.

**Cost.** After a stall the peer has what was left of its 2 s, and at least 250 ms, where it had all of them again.
