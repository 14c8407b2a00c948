# A cut of 25 s gave up a game server's messages, although their home lived

**Found by** a model that ran other testers' leads from outside.

**How it showed.** `confirmed` gave `GroupLost`, and 5 of 5 messages were counted as lost.

**Cause.** The home dropped a log whose only reader was away. In a longer cut the replica gave up too.

**Fix.** The home keeps the log for that reader, and the replica [keeps its messages](rooms-3-minute-drops-young-messages.md).

**Test.** `a_game_server_that_is_alone_in_its_room_is_confirmed_after_a_long_cut`, which failed before.

**Script.** That of tracks-13 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Not timed.
