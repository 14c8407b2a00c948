# surges-7: under a receive limit, a higher poller got nothing for up to 20 s

**Found by** a model that tested the memory budget and pollers, on real processes. It came with [the pollers' parts](handsets-3-pollers-share-by-order.md).

**How it showed.** Under a `receive_limit` of 64 KiB, a poller of a higher priority got nothing for 8 to 20 s, in 3 of 7 runs.

**Cause.** It was not traced.

**Fix.** The parts were taken back.

**Test.** None was added for it.
