# Memory pressure discarded bytes that were readable

**Found** by a model that ran other testers' leads, on real processes. With a budget of 1.2 MB, 22 and 21 of 50 readers got `Overflow` and none of the 1,000 bytes that `readable` had just announced.

**Cause.** Up to 1,500 bytes that find their reader waiting count as read at once. So the transport saw only bytes behind a gap, which it may evict, and the handles then emptied the inbox as for a peer's reset.

**Fix.** An overflow ends the stream after what is in the inbox.

**Test.** `bytes_that_were_readable_are_read_before_the_overflow_of_what_lay_behind_a_gap`. The finder's script and its control pass.

**Cost.** Those 1,500 bytes stay until they are read or dropped. Not timed.
