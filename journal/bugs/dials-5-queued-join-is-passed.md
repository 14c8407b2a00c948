# dials-5: a join that waited for a post had not taken its stream

**Found by** a model that tested the clients and connectors. [tracks-1](tracks-1-turns-reorder-queued-calls.md)'s fix caused it.

**How it showed.** A second closure's `finish`, `writer` or `join` gave `Ok`, and 30 of 30 members ended without what was published to them.

**Cause.** The queued join was looked for only while posts still waited.

**Fix.** It is looked for whenever anything is queued. That closure's `post` is still taken, ahead of the greeting, since it was queued before the join.
Refusing it too was built, and lost one thread's message in `a_turns_join_keeps_one_threads_calls_in_order`.

**Test.** `a_join_that_waits_for_a_post_has_taken_its_stream_already` failed with the fix turned off.
My first form also took a moved member's seating for a join, and `a_member_of_a_cluster_group_moves_and_misses_nothing` hung. No simulated test saw that.

**Cost.** One more search of the queue for those three calls, if it is not empty. It was not timed.
