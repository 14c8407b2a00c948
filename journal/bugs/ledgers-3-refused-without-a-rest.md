# ledgers-3: an evacuation offered refused connections again without a rest

**Found by** a model that checked a record of moves against the promises. A deploy changed the format of the saved state, so every target refused. Six phones were refused about 6,000 times in 12 s.
Each refusal restores the session and resets its rooms' streams, so they heard nothing for up to 13 s, and had gaps.

**Cause.** Only a move that follows packets heeded the rest after a refusal. The evacuation's sweep asked any sibling once all had refused.

**Fix.** For half a second after a refusal, the sweep passes over that connection unless it has drawn a sibling that has yet to refuse it.

**What failed.** The tester's cure came first: heed the doubling rest of 2 s, so that the drain begins once nobody has had anywhere to go for 3 s. `--moves` seed 20 then ended a phone needlessly,
since its targets refuse half of the time at random. At two tries a second, a deadline of 25 s leaves 25 tries.

**Test.** `an_evacuation_lets_a_connection_rest_that_every_sibling_refuses`. Five connections were refused 3,990 times before. The tester's script was not played again.

**Cost.** A refused connection moves up to half a second later. One that is always refused still joins its rooms again twice a second until the drain.
