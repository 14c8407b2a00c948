# A slow member that moved just as it was cut off was never reset

**Found by** a model that tested groups from outside.

**How it showed.** 7 of 18,900 slow members stopped hearing their room, with no error.

**Cause.** A review removes the cursor under its lock, and queues the reset after it. In between the connection moved, with an open stream and no feed.

**Fix.** A member whose cursor has gone does not move until its subscription has ended, which resets the stream.

**Test.** `a_member_that_is_cut_off_does_not_move_before_its_stream_is_reset`, which fails without that condition.

**Script.** That of rooms-15 passed 1 of 1, and its control passed 1 of 1. It showed the bug in only one run of three, so that proves little.

**Cost.** Not timed.
