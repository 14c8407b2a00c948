# turns-1: with `--take-over` and no predecessor, an expired cross-signature keeps a gateway down

**Found by** a model that tested the fixes to admission and handshakes. The fix of handshake-5 had caused it.

**How it showed.** A gateway that had been deployed with `--take-over` was killed after a spare cross-signature had expired. With the same
flags it did not start again.

**Cause.** The flag chose the strict check of dates. We had taken it to mean that there is a predecessor.

**Fix.** With such a chain the gateway tries a plain start. If the address is in use, it gives the chain's fault and takes nothing over.
Probing for a predecessor first was rejected, since the bind is that probe, and has no race.

**Test.** `it_does_not_keep_a_gateway_down_but_shows_in_the_metric` in the program's `operations/chains.rs`. It failed with the flag before.

**Cost.** None.
