# dials-5: a join that waited for a post had not taken its stream

**Found by** a model that tested the clients and connectors. [tracks-1](tracks-1-turns-reorder-queued-calls.md)'s fix caused it.

**How it showed.** A second closure's `finish`, `writer` or `join` gave `Ok`, and 30 of 30 members ended without what was published to them.

**Cause.** The queued join was looked for only while posts still waited.

**Fix.** A connection notes that such a join waits, and every write of a turn then looks for it, and gives `NotOpen` as in 0.2.0.
`a_turns_join_keeps_one_threads_calls_in_order` had demanded that a later closure's post be taken, against `join`'s documentation. It now expects the stream without that post.

**Test.** `a_join_that_waits_for_a_post_has_taken_its_stream_already` failed with the fix turned off.
My first form also took a moved member's seating for a join, and `a_member_of_a_cluster_group_moves_and_misses_nothing` hung. No simulated test saw that. The finder's script and its control pass.

**Cost.** One flag is tested in each of a turn's sends and posts. It was not timed alone.
