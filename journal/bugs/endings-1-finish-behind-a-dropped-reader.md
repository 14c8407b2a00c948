# `drop(recv); send.finish()` wedged a stream

**Found** by a model that tested the endings of one connection, on real processes: 28 of 30 uploads to an echo had no outcome after 45 s. With the two calls swapped none hung.

**Cause.** A dropped reader's stop is held while its stream is finishing, and the peer is given credit meanwhile, since an echo reads only while it can write. That credit was given at the drop, or when a frame came. A `finish` just behind the drop held the stop and gave none, and the peer had no credit for a frame.

**Fix.** The credit follows from the stream's state wherever its sending half changes, which covers a member that leaves its group too.

**Test.** `a_finish_just_behind_a_dropped_reader_is_delivered_to_an_echo_that_has_run_out_of_credit`. The finder's script and its control pass.

**Cost.** One test of a flag when a hindered stream changes. Not timed.
