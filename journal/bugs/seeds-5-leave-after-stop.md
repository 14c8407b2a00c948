# A close confirmed the last messages of a member that had just been stopped (seeds-5)

**Found by** the simulator (seed 1900077798, `P1 false confirmation`), and traced by a model.

**How it showed.** The peer stopped a member's stream when nothing was owed. Before the application had been told, it published once more and left. The stream failed with `Stopped`, as it should,
but a later `close` said that all was delivered.

**Cause.** The publication made the group serve the stream, find it failed, and drop the member. Nothing then told the connection that the member had left, and was owed a FIN.

**Fix.** `Turn::leave` itself noted that it had finished a stopped stream. That left `Member::finish`, and [one fix for both](late-3-close-after-a-stopped-member.md) has replaced it.

**Wrong guess.** That the group came too late, after the stream had gone. Two scripts with the publication and the leave in one call passed without the fix.

**Test.** `a_close_does_not_confirm_the_last_messages_of_a_member_that_was_just_stopped`, in `moorline-core/tests/streams/late_leaves.rs`, failed before.

**Cost.** Not measured.
