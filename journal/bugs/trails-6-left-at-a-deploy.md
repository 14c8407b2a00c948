# trails-6: a deploy told the room that a connected player had left

**Found by** a model that followed up other testers' leads.

**How it showed.** With a grace of 3 s, an app that slept for 6 s through a take-over was announced as gone, and then as back.

**Cause.** No seat passed a take-over or a move, so its grace ran until the phone itself joined again.

**Fix.** The restored session submits `Keep` for each seat, with the attempt of its last JOIN, so that it cannot fence a later one. It holds the seat until that room's next JOIN is admitted or refused, or the connection ends.
To let go at the ACK of the old stream's FIN would not do, since a browser acknowledges for a page that is frozen.

A take-over must pass back to 0.3.0, which reads only version 1 of the saved session, and gives all bytes behind it to the application. So rooms and attempts travel as entries of its list of streams, under IDs that no stream can have.

**Test.** `a_player_that_sleeps_through_take_overs_leaves_only_when_its_connection_ends`. It failed on 0.3.0. It replaces a test that demanded the leave of a connected player, and demands it once the connection has ended.

**Cost.** Two more commands and 44 bytes for each seat in a move or a take-over, and a seat made for each copy of a connection, also in the freeze. Not timed.

**What is left.** A take-over from 0.3.0 has no attempts, so there the grace runs as before.
