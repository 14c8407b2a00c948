# seating-6: a lone player got a gap when it joined again

**Found by** a model that tested the fixes to seats.

**How it showed.** A player left an otherwise empty room, and joined from its position. It was told of a gap, although nothing had been said. The C client's cluster scene found the wider case: a late joiner got a gap if all players had left just before its join.

**Cause.** The fix of [backend-8](backend-8-empty-room-keeps-messages.md) closed an emptied room's past to every position.

**Fix.** An emptied room hides its past only from `Start::Oldest`. Only a close shuts positions out.

**Test.** `the_last_player_to_leave_has_missed_nothing_when_it_joins_from_its_position` and `a_late_joiner_hears_from_its_snapshots_position_although_all_have_just_left` in the ledger's `tests/seats.rs`.
