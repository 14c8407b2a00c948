# known-1: a fault that took both keepers lost phones' messages, although nobody died

**Found by** the model that built the second copy.

**How it showed.** Among five gateways, a pause or partition of a room's two keepers lost all that the others had sent them in the next 1.3 s.

**Cause.** A replica gave those messages up as soon as another log had begun.

**Fix.** A member's [wait for the old keepers' word](../both-keepers-away.md).

**Test.** `a_pause_or_partition_that_takes_both_keepers_loses_no_message_of_a_phone` failed before, in 6 of 6 cases. `moorline-sim --groups --split` plays it at random.

**Cost.** Such messages come behind other senders' later ones. The design's entry has the rest.
