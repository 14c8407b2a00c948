# seating-3: a player who left its room and joined the next in a tunnel was refused as Full

**Found by** a model that tried to break the fixes of seats, and by one that read them.

**How it showed.** With a limit of one room, 5 times of 5.

**Cause.** The new JOIN was read before the old room's LEAVE, and `Full` is final.

**Fix.** A join past the limit is repeated for a second, and for as long as a seat has frames that wait. That is in the gateway, so it holds for phones of 0.3.0. [seats-1](seats-1-rooms-end-after-a-tunnel.md) has the rest of the count.

**Test.** `a_join_that_passes_its_phones_leave_is_not_refused_for_good`.

**Cost.** A true `Full` from the gateway comes one to two seconds later.

**What is left.** A LEAVE that takes longer than that to arrive, as behind a long upload, still makes the next room `Full`.
