# pages-2: two cancelled downloads stall a Firefox session

**Found by** a model that tested clients and browsers. **It is open.**

**How it shows.** After `cancel()` on two downloads of 30 MB, the ticks stopped too, in 2 of 2 runs.

**Cause**, not confirmed by a patch. Firefox 153 sends no stop, and keeps the bytes, which use up the connection's credit.

**An untried cure.** None is known for a server that is not told. The manual has the way round.

**Test.** `testbed/known/cases/run pages-2`.
