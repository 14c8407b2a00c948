# A home that was short of memory heard only a gateway's oldest member

**Found by** a model that tested groups from outside.

**How it showed.** With the home at 85% of its budget, a listener heard 398 of 400 messages from one member, and at most one from each of three others.

**Cause.** The home dropped all past 32 KiB, and the replica sent again in the order of its seats.

**Fix.** [One queue](../one-queue-for-a-replica.md), within a credit from the home, which drops nothing for memory.

**Test.** `a_home_that_is_short_of_memory_hears_every_publisher`, which failed before.

**Script.** That of rooms-2 passed 1 of 1, and its control passed 1 of 1.

**Cost.** Such a home takes each replica's credit and one message for each room. Not timed.
