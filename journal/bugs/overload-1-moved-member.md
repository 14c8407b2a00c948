# overload-1: a member that stopped and then moved held its room for good

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** A member stopped reading, and the gateway moved it to its room's worker. It was never reset, the log reached 16
MiB, and the room stood still, in 6 of 6 rooms.

**Cause.** Reviews asked the partition on which the member had last blocked. That one did not find the connection, and answered
that it was kept waiting.

**Fix.** Each review asks the directory who owns a blocked member.

**Rejected, and wrong guesses.** Telling groups of each move would put a lock for every membership into it.

**Test.** `a_member_that_stops_reading_and_then_moves_is_reset` in `moorline-core/tests/streams/group_lag.rs`, and the rooms' rule
`P5 held up`.

**Cost.** One atomic load for each blocked member in a review.
