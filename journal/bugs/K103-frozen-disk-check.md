# K103: the fleet lab's `frozen_disk` check was replaced on a guess

**Found by** a model that read the journal and the history.

**How it showed.** The check once waited in vain for a phone to return to a gateway that had been drained and restarted. It was
[replaced](../second-reading.md#a-frozen-disks-second-restart) with the explanation that they had "probably" all reached siblings.

**Cause, now measured.** Six runs with 600 phones counted who was still without a gateway when the drained one had let go of its address.

| run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Phones drained | 32 | 34 | 38 | 35 | 37 | 33 |
| Without a gateway by then, 3.0 to 3.8 s later | 1 | 2 | 1 | 2 | 3 | 3 |
| On the restarted gateway 6 s after that | 1 | 2 | 1 | 1 | 1 | 3 |

The old check rested on one to three stragglers, and no phone in that scenario dials unless it has lost its connection. So there is now and
then none, and no gateway could have met it. The guess was right, and the product has no fault here.

**Fix.** None. The present check, that every phone is served and that the restarted gateway accepts and echoes, stays.
