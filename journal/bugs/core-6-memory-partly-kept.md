# core-6: the gateway keeps some 100 MiB after an overload (open)

**Found by** a model that tested the core, by reading the fix of [K21](K21-memory-not-returned.md).

**How it showed.** 25 s after 200 phones had gone, 119 of 157 MiB were resident, and 112 of 385 with another load. Before, it had
21. The manual said that it gives back what an overload took.

**Cause.** mimalloc gives back only whole huge pages, and one live block keeps each. What stays did not grow with the peak.

**Fix.** None was kept. We tried the allocator's settings, one run each, with peaks of 150 to 169 MiB:

| Setting | MiB after 25 s |
|---|---|
| The default | 135 |
| Purge in pieces of 64 KiB | 76 |
| The same, and retain no full pages | 63 |
| Purge at once | 63 |
| No huge pages | 74 |

None comes near 22, and each splits the huge pages that [save CPU](../memory.md). The manual's sentence claimed more than any of them
gives, and now says what happens.

**Test.** None of its own. `testbed/known/run memory` shows the peak.

**Cost.** None.
