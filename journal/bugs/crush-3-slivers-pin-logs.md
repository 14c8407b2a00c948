# Members under 1 KiB behind took the gateway to six times its budget

**Found by** a model that stressed gateways from outside.

**How it showed.** 200 phones in 120 rooms each held 412 MB on a budget of 64 MiB, and nobody was reset.

**Cause.** A member was judged by its lag, but its cursor keeps a whole segment of 16 KiB.

**Fix.** While memory is short, the bytes that it has passed in that segment count too.

**Test.** `nor_can_one_that_keeps_a_segment_in_each_of_many_rooms_for_a_few_bytes`, which failed before.

**Script.** That of crush-3 passed 1 of 1, and its control passed 1 of 1.

**Cost.** A member that has stopped can then be reset for a few bytes. Not timed.
