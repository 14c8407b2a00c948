# A start gave a retired secret its powers back for two minutes

**Found by** the models that read the journal for known bugs.

**How it showed.** After a start with an empty state directory, whoever had a secret that the keyring calls retired was answered as a gateway of the cluster. It could also forge an envelope round any connection's packet.

**Cause.** [The start must hold the secret](k65-retired-secret-at-a-start.md), since it may owe resets under it. It then used it for all that a running gateway does during the grace.

**Fix.** A secret that was already retired at the start verifies nothing of the cluster's. An envelope under any retired secret opens only round an ID of that same secret.
A new process has no such connection, so all that is left is the reset, whose token the secret's holder can compute anyway.

A date in the keyring was not built. It says when the file was written, and a gateway that never reloaded it would then leave its phones without resets.

**Test.** `a_secret_that_was_retired_before_a_start_lets_nobody_in` and `a_retired_secret_vouches_only_for_packets_with_its_own_ids`, which failed before.
That the secret is held at all is still an expected failure.

**Cost.** One more comparison for each envelope. Not timed. No format changes.
