# backend-8: the next match heard a closed room's messages

**Found by** a model that tested a game's backend.

**How it showed.** A player joined a used room number from `Start::Oldest`, and heard the last match and a post to the empty room.

**Cause.** Ended seats keep their room, and its history was open to every new seat.

**Fix.** A room whose seats have all ended takes no post. The next seat sets an index before which `Start::Oldest` hears nothing. A close also shuts out every earlier position. The history stays for the ended seats, whose players may be in a tunnel as the match ends.

**Test.** `the_next_match_hears_nothing_of_the_last_and_an_empty_room_keeps_no_post` in the ledger's `tests/seats.rs`, which failed before.

**Cost.** A position from before a close gives a gap. If the last match only left, [a position still reaches its history](seating-6-false-gap-for-a-lone-player.md), so close a room before strangers use its number.
