# ops-6: a reload took a chain in which nothing had issued the leaf

**Found by** a model that tested the operator's tools.

**How it showed.** It logged "reloaded", and 10 of 10 dials failed.

**Cause.** Only an issuer of the same name was checked.

**Fix.** Such a chain is refused wherever an expired upper certificate is. So a start, which has no older chain to keep, only warns. An issuer that is appended as DER is still skipped in silence.

**Test.** `nor_does_a_chain_in_which_nothing_has_issued_the_leaf_replace_a_good_one`. It failed without the fix, and the tester's script now passes.

**Cost.** A leaf that a root has signed directly may no longer be followed by unrelated certificates.
