# takeover-5 and operator-11: a take-over undid a confirmed reload

**Found.** By a model that tested take-overs, and by a model that tested the operator's tools. After "reloaded", the successor served the
previous certificate and retired the secret that had just been added.

**Cause.** The successor read its files once, at its start. That may be a minute before the offer, and each retry used them again.

**Fix.** The gateway reads its keyring again after each offer, from when on the predecessor notices a change, and reads all its files once
more after the commit. A library's successor cannot read anything again, so it fails if the running keyring has changed between attempts to
one that differs from its own.

**Rejected.** Making every change final, as the review proposed, fails a deploy that can succeed, and misses a reload while the successor
waits in the queue, which needs no retry. Files that are pipes are read once.

**Test.** `a_reload_before_the_offer_or_during_the_copying_outlasts_the_take_over`.

**Cost.** Handshakes in the first milliseconds after the commit may still get the previous certificate.
