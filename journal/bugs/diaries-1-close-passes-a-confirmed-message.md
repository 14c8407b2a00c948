# A close was `Ok` without a message that another gateway had confirmed before it

**Found by** a model that recorded a cluster under faults. A game server awaited `confirmed` for "you won", and only then did another gateway close the player's connection. With 0.15 s of loss on one link, the player missed it in 15 of 15 tries.

**Cause.** A close ended the feed behind its own gateway's queue, at that replica's head, which can be behind the home's. Only a FIN sent an empty entry round.

**Fix.** A graceful close and a drain send that entry too, and so does dropping a member of a live connection, since a close may be on its way. An abort does not wait.

**Sibling.** Such an entry counted as owed after its feed was lost, so a listener that finished on a gateway that was cut off kept that process from exiting. It is now dropped with the feed.

**Tests.** `a_close_delivers_what_another_gateway_had_confirmed_before_it` and `listeners_that_close_or_finish_on_a_gateway_that_is_cut_off_leave_nothing_owed` failed before.

**Cost.** A member's close takes a round trip to its home, and one entry. While no home can be reached it waits until code 3, and is then not `Ok`, even if the room said nothing. Not timed.
