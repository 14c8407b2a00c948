# A burst of 5 s left an empty cluster refusing everybody for minutes

**Found by** a model that stressed gateways from outside.

**How it showed.** 45 s after the last speaker had gone, 0 of 410 newcomers got in. In another run the links carried 8.7 GB for a backlog of 100 MB.

**Cause.** The backlog made the home short of memory, so it dropped all past 32 KiB. Each attach then sent the whole backlog again. And every window filled the local group of the listener, whose withheld ack waited 100 ms for the next visit.

**Fix.** [One queue](../one-queue-for-a-replica.md), within a credit from the home. That alone cut the traffic to 46 MiB, but the script still failed, at 372 KB/s. A withheld ack now goes as soon as the group has room.

**Test.** `a_backlog_crosses_the_link_once_although_its_home_is_short_of_memory`, `a_backlog_goes_as_fast_as_its_listener_reads_although_every_gateway_is_short_of_memory`. Each failed before.

**Script.** With both fixes it passed 3 of 3: all was heard within 4 s, at 29 to 38 MB/s. Its control passed once, with the first fix.

**Cost.** Ended connections' messages can still pass the budget until they are ordered. Not timed.
