# surges-4: a higher poller whose write was taken whole lost its room

**Found by** a model that tested the memory budget and pollers, on real processes. It came with [the pollers' parts](handsets-3-pollers-share-by-order.md).

**How it showed.** Streams of a lower priority that were polled before a higher one took its room.

**Cause.** A stream whose write is taken whole leaves the line, and only those in line had a part.

**Fix.** "Try leaving a higher poller room for its last write" mended it. The parts were then taken back, and that with them.

**Test.** `a_higher_priority_whose_writes_are_taken_whole_keeps_its_room_from_those_that_are_polled_before_it`.
