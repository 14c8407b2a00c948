# A drain waited for a stream that had ended both ways

**Found** by a model that tested the endings of one connection, on real processes. A server on the handles read a request of known size, answered, and kept its `RecvStream`. A drain of 10 s took 9.8 s.

**Cause.** A reader that defers credit lingers until it is given the end or dropped, and a drain counted only one that had gone.

**Fix.** A lingering half that holds no bytes has ended. Unread bytes still hold the drain.

**Test.** `a_drain_does_not_wait_for_a_stream_that_has_ended_both_ways_and_is_only_kept`. The finder's script now takes 12 ms, and its control passes.

**Cost.** None is expected. Not timed.
