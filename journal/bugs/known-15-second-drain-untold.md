# A second drain was not announced

**Found** by reading, and [written into the manual](stale-time-after-a-second-drain.md). A model that listed the known bugs held it against P1.

**Cause.** The server sent one DRAINING frame, and a client kept the first.

**Fix.** A drain that shortens the time sends the frame again, and a client takes the shorter time. `draining` then gives it. An ACK that may be for an earlier copy does not count for the new one.

**What is left.** `on_draining` is promised to be called once, so a program must ask again to see the new time, and a C program cannot. A phone of 0.2.0 keeps the first time.

**Test.** `a_phone_learns_the_time_of_a_second_drain_whenever_that_comes_and_although_a_copy_is_lost`.

**Cost.** One more frame for each connection. Not timed.
