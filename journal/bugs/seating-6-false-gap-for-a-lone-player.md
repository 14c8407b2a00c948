# seating-6: a lone player got a gap when it joined again

**Found by** a model that tested the fixes to seats.

**How it showed.** A player left an otherwise empty room, and joined from its position. It was told of a gap, although nothing had been said.

**Cause.** The fix of [backend-8](backend-8-empty-room-keeps-messages.md) closed the past after the entry of the player's own leave.

**Fix.** If the last to leave comes back from a position, the past begins where it left.

**Test.** `the_last_player_to_leave_has_missed_nothing_when_it_joins_from_its_position` in the ledger's `tests/seats.rs`.
