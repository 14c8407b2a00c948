# sextons-3: a gateway that was out while another stopped cleanly later exits with 1 (open)

**Found by** a model that tested the cure of [vigils-1](vigils-1-keeper-exits-as-an-outage-heals.md) on real processes. By its reading that cure caused it.

**How it shows.** A gateway is paused or cut off for 3 s. Meanwhile another is stopped, exits with 0, and stays listed. At its own later SIGTERM the first stayed past its deadline in 9 of 9 runs, against 0 of 3 at 846982ac. The one that was waited out exited with 1 after 66 s.

**Cause**, by reading. Only a process's own word excuses it from `Siblings::unsettled`, and nobody passes that word on.

**Fix.** None was tried. The cure stays, since without it acknowledged messages are lost with a status of 0.

**Test.** `a_gateway_that_was_out_while_another_was_stopped_does_not_wait_for_it` is expected to fail.
