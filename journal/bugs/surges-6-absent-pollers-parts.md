# surges-6: slow pollers' parts left a path idle

**Found by** a model that tested the memory budget and pollers, on real processes. It came with [the pollers' parts](handsets-3-pollers-share-by-order.md).

**How it showed.** One upload in frames of 50 ms, beside 30 in frames of 500, got 5% of an idle path where it had had 53%.

**Cause.** Each stream in line had a part of the window, and the parts of those that were absent went unused.

**Fix.** The parts were taken back.

**Test.** None was added for it.
