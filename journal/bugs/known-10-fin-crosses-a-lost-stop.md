# A lone FIN that crossed a lost stop was confirmed

**Found** by a model that tested closes under cuts: `close` was `Ok` for a member that the peer had stopped. The promise was [reworded](../leads.md#followed-up) at first.

**Cause.** A FIN behind bytes that had all arrived counted as harmless, so its ACK needed no stop ahead of it. The sender got `Stopped` if the stop arrived, and `Ok` if that was lost.

**Fix.** Such a FIN is harmless only while the stop is still held or unsent by a dropped reader. So a reader that takes a known length and is dropped fails its Moorline sender no more often than on a path with no loss.

**Test.** `a_close_confirms_no_member_whose_stop_is_lost`, which had asserted the `Ok`.

**Cost.** Another stack's lone FIN now waits for the stop's ACK, as its other FINs do. Not timed.
