# DRAINING overstated its time by a long frame

**Found** by a model that tested the C library as a game engine uses it. Games that were in a frame of 4 s were given 9.8 s and closed after 5.8, which cut 30 of 30 uploads.

**Cause.** The time counted from when the notice was read, and the first copy stood.

**Fix.** The client subtracts the longest that the packet can have waited for it, and a later copy can shorten the time.

**What is left.** A worker that was suspended with no timer due cannot know that it was away. It is corrected by the server's repeats, to within 1.5 s, but only after `on_draining`.

**Test.** `a_notice_that_waited_through_the_phones_pause_promises_no_more_than_the_server_did`. The finder's script is given 5.8 s and cuts 0 of 10, and its control passes.

**Cost.** A notice that comes at the end of a long frame gives less time than there is. Not timed.
