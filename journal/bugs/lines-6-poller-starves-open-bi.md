# lines-6: `poll_open_bi` starved a live `open_bi` behind a forgotten waiter

**Found by** a model that tested the fixes to the clients. It was a regression from the fix of [core-1](core-1-open-line-collapses.md).

**How it showed.** An `open_bi` got nothing in 15 s, while a poller got 677 streams.

**Cause.** Once a forgotten waiter had left a stream unused for a second, the whole line lost its claim, later callers too.

**Fix.** Those who sleep keep their claim, and waking one of them starts the second again. Counting the sleepers alone is too little: one would lose its claim as it is woken,
and race the poller. Starting again whenever somebody joins would let calls that are cancelled at once keep a poller from a free stream.

**Test.** `a_waiter_behind_a_forgotten_one_keeps_its_claim_against_try_open`, which failed before.

**Cost.** After a live waiter is called, pollers wait another second for the stream that is kept for a forgotten one. Not measured.
