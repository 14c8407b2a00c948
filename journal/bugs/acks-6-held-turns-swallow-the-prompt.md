# acks-6: a sender waited 250 ms for an ACK with its window open

**Found by** seed 3400183812, which was pinned as an expected failure.

**How it showed.** A client with posts on many streams sent 2,041 bytes in each round trip of 0.23 ms, in a window of 12,000. Once it had asked for thinned ACKs, it stopped.

**Cause.** A stream of higher priority had claimed the window. A claim leaves 4,800 bytes in flight to the others, and 600 more while nothing in flight has asked for an ACK. But the room
that is held for absent writers' turns comes off every ceiling, and that was 2,759 bytes. 4,800 less that is 2,041, and 600 less that is nothing.

Our first guesses were the memory budget and Keel's limit on bulk data. Printing the ceiling in that seed showed both unlimited.

**Fix.** The room for the packet that asks is on top of what is held. With only that change, the seed passes on `20c7414`.

**Tests.** `a_claim_and_an_absent_writers_turn_leave_room_…`, in `connection/streams/admission.rs`, has the seed's figures. It accepted nothing without the fix.
