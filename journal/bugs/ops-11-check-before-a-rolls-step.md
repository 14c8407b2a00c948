# ops-11: the manual's check before each step of a roll could never pass

**Found by** a model that tested the operator's tools.

**How it showed.** From 2 minutes after `retire`, `keys show` listed a secret that no gateway did.

**Cause.** A gateway erases a retired secret, and the file keeps it until the next `add`. Both are right, and the procedure was not.

**Fix.** The manual says to compare only the secrets that are not retired.

**Test.** None in the repository, since no code changed. The tester's script, which follows the manual's wording, failed before and now passes.

**Cost.** None.
