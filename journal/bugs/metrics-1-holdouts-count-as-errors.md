# metrics-1: a holdout on a retired secret counted as a protocol violation

**Found by** a model that tested the fixes, as a lead.

**How it showed.** Each connection that was closed at the end of a secret's grace added to `connections_ended_total{cause="error"}`, which the manual called protocol violations.

**Cause.** Every close by the transport counted there, even one with NO_ERROR. A connection that a take-over could not carry was the other such close.

**Fix.** A close with NO_ERROR counts as `application`, or as `local` in a handshake. The manual now also names the errors that are no violation: a path that carries too little, an eviction and a panic.

**Test.** `a_connection_that_keeps_a_retired_secrets_id_is_closed_when_its_grace_ends` reads both counters, and failed without the fix.

**Cost.** None.
