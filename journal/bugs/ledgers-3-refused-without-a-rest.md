# ledgers-3: an evacuation offered refused connections again without a rest

**Found by** a model that checked a record of moves against the promises. A deploy changed the format of the saved state, so every target refused. Six phones were refused about 6,000 times in 12 s.
Each refusal restores the session and resets its rooms' streams, so they heard nothing for up to 13 s, and had gaps.

**Cause.** Only a move that follows packets heeded the rest after a refusal. The evacuation's sweep asked any sibling once all had refused.

**Fix.** The sweep passes over a resting connection unless it has drawn a sibling that has yet to refuse it. Once the rest is longer than the evacuation's 3 s of patience, the drain begins, and sessions resume elsewhere.

**Test.** `an_evacuation_lets_a_connection_rest_that_every_sibling_refuses_and_soon_drains_it`. Five connections were refused 3,990 times before.

**Cost.** A connection that every sibling refused for a passing reason, twice, is drained and not moved.
