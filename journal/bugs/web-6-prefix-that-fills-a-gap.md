# A stream's prefix was read as the page's first bytes

**Found** by a model that tested browsers. With 3 ms of jitter, 659 of 62,605 of Chromium's streams began with `40 41 00` after `stop_and_keep`.

**Cause.** Chromium sends the prefix in a packet of its own. If that filled a gap, the stream was only marked as readable, and the layer took the prefix at the next offer. A call that came first found it in `Turn::unread`. [An earlier fix](layers-bytes-waited.md) covered only short turns and receive rates.

**Fix.** The layer is offered its bytes after every frame that is stored.

**Test.** `a_prefix_that_fills_a_gap_is_never_among_the_unread_bytes`. The finder's script and its control pass.

**Cost.** One look-up for each frame of a session that comes out of order, and such a stream's first 16 bytes are offered apart from the rest. Not timed.
