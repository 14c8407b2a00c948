# An evacuation handed phones to a server that never accepts

**Found by** a model that ran the guide's backend as a studio would.

**How it showed.** 57 to 73 of 240 phones hung on the guide's game server.

**Cause.** A listener adopted although `accept` had never been called.

**Fix.** It [grants](../places-are-granted.md) no place before the first call that accepts.

**Test.** `none_moves_to_a_listener_that_has_never_accepted_or_whose_backlog_is_full`.

**Its script** left no phone on the game server.

**Cost.** Each batch of moves waits a round trip for its grant, as it did for the sign of life before. Not timed.
