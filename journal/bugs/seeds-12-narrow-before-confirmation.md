# seeds-12: a path that narrowed just before confirmation left a client hanging

**Found by** the simulator (`P1 hang`, seed 3204019792 just before `85a09fb`). A model scripted it. It was not shown on real processes.

**How it showed.** Only packets of up to 200 bytes reached an established client. It was neither confirmed nor ended after 300 s.

**Cause.** HANDSHAKE_DONE shares each of its packets with tickets and IDs. Bare ACKs kept both ends alive, and the watch for a narrow path knew only streams' bytes and endings.
MAX_STREAMS and MAX_DATA hung in the same way behind new IDs.

**Fix.** The sender watches those three frames too, while no bytes or endings are watched, and ends the connection with NO_VIABLE_PATH after the same time.
Each is sent again after every loss, so on a path that works an ACK always ends the watch. That is what [halts-3](halts-3-needless-stops-end-a-healed-connection.md) lacked.

**Rejected,** by reasoning. A deadline at the client, or confirming it by any 1-RTT ACK (RFC 9001 4.1.2), would leave the two limits hanging.

**Test.** In `faults/narrow_paths.rs`, `a_path_that_narrows_just_before_…` and `a_limit_that_new_ids_keep_off_…` failed before. `an_outage_just_before_the_handshake_is_confirmed_…` guards the other side.

**Cost.** A small allocation from such a frame's loss until its ACK. Not measured. A take-over starts the watch again.

**Not covered.** The fix is the sender's, so a client of another stack's server, or of ddf82da, still depends on that server. MAX_STREAM_DATA is not watched, since it can become needless.
