# known-1: a successor dropped a log that an absent gateway had published to

**Found by** seed 22 of `moorline-sim --groups --split`, which a model wrote.

**How it showed.** A home and one more gateway were cut off together, and that one came back 7 s later. Twelve of its phones' messages were given up.

**Cause.** It had attached when the home could no longer tell the other keeper. That one waited only for the readers that it knew and for the home, and dropped the log as unread.

**Fix.** After a lost home, the successor waits for every gateway that has been in its view since it began to follow.

**Test.** `a_log_waits_for_a_gateway_that_was_cut_off_with_its_last_home`, which failed before.

**Cost.** Two short frames for each gateway and each log of a lost home. Not timed.
