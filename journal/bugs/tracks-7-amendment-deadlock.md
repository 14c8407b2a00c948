# A replaced process deadlocked in its amendment

**Found by** the tester of call orders, a model. A tick held the world's lock while it published 2 MB, and `SharedState::save` took that lock. Up to 12 of 40 old processes never exited.

**The cause.** The thread that called `save` was the only one that sent late items. The tick waited for room that only that thread could make.

**The fix.** Late items have a thread that runs none of the application's code. That covers `on_replaced` and `hand_over`'s callback too.

**The test.** `an_amendment_that_waits_for_a_publisher_does_not_keep_it_waiting` hung before.

**The cost.** One more thread in an old process.
