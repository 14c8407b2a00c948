# A home's pause had members that keep up reset as too slow

**Found by** a model that tested groups from outside.

**How it showed.** Members that read 2.15 MB/s in a room of 2 MB/s got code 1 about 3 s after their home had paused for 0.7 s.

**Cause.** They were judged against the head, and blamed for a lag that was shrinking.

**Fix.** A member is judged against a real one, and is spared while it catches up: [the design](../slow-beside-a-real-member.md).

**Test.** `a_member_that_catches_up_on_what_a_paused_home_kept_back_is_not_reset`, which failed before.

**Script.** That of rooms-5 passed 1 of 1, and its control passed 1 of 1.

**Cost.** A member that is catching up keeps its part of the log for longer. Not timed.
