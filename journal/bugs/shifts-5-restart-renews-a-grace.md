# A restart began a retired secret's grace again

**Found by** a model that tested the operator's procedures.

**How it showed.** A gateway that was restarted 100 s after the retirement, with its state directory, still held the secret at 135 s.

**Cause.** The directory noted only the secrets that were erased already.

**Fix.** It also notes when each was retired, and the next process keeps that end, as a successor does. If the hints name a phone under the secret, that one start has a whole grace for its reset.

**Test.** `restarts_do_not_prolong_a_grace`, which failed before.

**Cost.** One more line in the note, which 0.2.0 ignores. A stop during the grace leaves the note behind.
