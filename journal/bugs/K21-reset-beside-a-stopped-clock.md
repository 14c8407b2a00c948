# K21: a restart can reset a connection that lives on a stopped, cut-off gateway (open)

**Found by** a model that read [the leases' proof](../numbers-and-leases.md#a-renewal-after-the-seal). No test plays it, and this is an argument, with nothing built or run.

Gateway A has moved a connection to B, loses power, and starts again. B has been silent for longer than its lease. A packet comes with that connection's old ID.

| | B | The true answer |
|---|---|---|
| First run | is dead | A reset |
| Second run | is cut off, and its clock stood still, as did the sleeping phone's | None, since B serves the phone |

A has the same disk and the same datagrams in both, even if it had noted the move. Neither B nor the phone has counted any time, so no rule of theirs can have ended the connection, and no wait of A's is long enough.
So one answer serves both runs: either A resets a live connection, or it never resets an earlier process's ID while a silent gateway stays listed.

**The second is a fix,** so this is no proof that none exists. It takes two lines: lapsed members stay among a view's holders, and an inquiry has no end by time.
But A cannot tell its predecessor's IDs from its own, so it would send no reset at all. One dead machine that nobody has removed would end the resets of every gateway that restarts afterwards, and every phone of a crashed gateway would wait for its idle timeout.
That breaks the promise of resets in ordinary use. The bug needs two stopped clocks, or eight stops and a one-way path, beside a cut of over three minutes, and ends a connection whose close was overdue. We judged the cure the worse bug.

**What would make it cheap** is a mark of the process in each ID, so that only earlier processes' IDs are spared, with [each move noted in the hints](../limits-of-control.md#resets-after-a-restart-beside-a-silent-gateway). Only names that went to the silent gateway would then wait.
