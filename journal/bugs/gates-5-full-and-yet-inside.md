# gates-5: a player who was turned away as Full was in the room

**Found by** a model that tested what one player can do to a gateway.

**How it showed.** With over 1 MiB of names present, a newcomer got END, and was announced, heard the room and spoke in it.

**Cause.** The gateway swapped the frame after the ledger had seated the player.

**Fix.** The ledger counts the names' length, and refuses before it changes anything. Every list that a welcome can carry then fits, so a player who is already listed, or has no presence, is never refused.

**Test.** `a_name_that_the_list_has_no_room_for_is_refused_unheard` in the ledger's `tests/seats.rs`, which failed before. The tester's script had to give its late player a name of 255 bytes, since a short one now fits in what is left. That copy fails on 0.3.0, and passes now.
