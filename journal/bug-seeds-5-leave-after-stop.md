# A close confirmed the last messages of a member that had just been stopped (seeds-5)

**Found by** the simulator (seed 1900077798, `P1 false confirmation`), and traced by a model.

**How it showed.** The peer stopped a member's stream when nothing was owed. Before the application had been told, it published once more and left. The stream failed with `Stopped`, as it should,
but a later `close` said that all was delivered.

**Cause.** The publication made the group serve the stream, find it failed, and drop the member. Nothing then told the connection that the member had left, and was owed a FIN.

**Fix.** `Turn::leave` itself notes that it has finished a stopped stream, as `Turn::finish` does.

**Still open.** `Member::finish` has no turn, and the group no longer knows its connection's stream, so the same order of events still gives `Ok` from `close`. The stream's own outcome is right.
It was found too late to attempt a fix. `a_close_reports_a_stopped_member_that_is_finished_by_its_handle` is expected to fail.

**Wrong guess.** That the group came too late, after the stream had gone. Two scripts with the publication and the leave in one call passed without the fix.

**Test.** `a_close_does_not_confirm_the_last_messages_of_a_member_that_was_just_stopped`, in `moorline-core/tests/streams/late_leaves.rs`, failed before.

**Cost.** Not measured.
