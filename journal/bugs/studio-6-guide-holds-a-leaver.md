# studio-6: the guide's room held a phone that had left it

**Found by** a model that tested the manual's programs as printed.

**How it showed.** 20 of 20 phones that were suspended just after leaving a match lost their connection in an evacuation.

**Cause.** `room` and `chat` awaited `delivered`, which holds the stream. Nothing used the result.

**Fix.** They return after `finish`.

**Test.** `a_rooms_task_ends_without_waiting_for_a_phone_that_has_left_it`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
