# Streams ahead of a session's request passed the receive rate

**Found** by a model that tested the guards. At `--receive-rate 1000`, 100,000 bytes reached a room at once, 3 times of 3.

**Cause.** The rate counts bytes that are newly offered. These had been offered to the layer, which left them, before the application could set a rate.

**Fix.** As the session begins they count as never offered.

**The rest.** The reliable bytes of an early stream that had also been reset were told from the layer's own copy, which the rate does not count. Such a reset is now neither applied nor acknowledged until the session has begun.
`the_reliable_bytes_of_a_stream_that_was_reset_ahead_of_the_request_keep_to_the_rate` was an expected failure.

**Test.** `a_stream_that_came_ahead_of_the_request_keeps_to_the_rate`. The finder's script and its control pass.

**Cost.** None is expected. Not timed.
