# With no fault, one move in a few hundred gave a member code 3

**Found by** a model that tested groups from outside.

**How it showed.** With the home at 30% of its budget, three members had code 3 within 109 to 962 moves.

**Cause.** A member's offset was saved under one hold of its lock, and kept under another. In between, the link's worker acknowledged past it.

**Fix.** Each seat is saved, kept and marked under one hold, and a guard undoes that if the connection stays. The first version let one try's guard outlive the second try, and undo it. The simulator's seed 11 of `--groups` showed that as a needless loss.

**Test.** `a_place_is_kept_from_the_moment_that_it_is_saved_until_its_connection_stays`, which fails with the keeping taken out of that hold.

**Script.** That of rooms-13 passed 1 of 1, and its control passed 1 of 1. It is a race, so that proves little.

**Cost.** Not timed.
