# A visit parked members of a group that had become small

**The problem.** Found by reading. A visit sends to a large group's members without the lock, and then parks them. A message that is published
meanwhile leaves them behind the head, and parking restarts the sweep. But if the group has shrunk to 64 entries since that sweep began, it has no
sweeps, and the publisher called only members that were parked. They got the message with the next one, or from the auditor. No release has this.

**The fix.** Such a member takes the ordinary turn, which sends until it is at the head.

**Why no seed found it.** A worker's step is atomic in the simulator, so only a handler that runs in the visit can publish then, and the group must just have crossed 64.

**Test.** `a_message_that_comes_during_a_visit_is_not_forgotten_if_the_group_has_become_small` failed before.
