# takeover-6 and operator-7: a deploy could not move the metrics at their port

**Found.** By a model that tested take-overs, and by a model that tested the operator's tools. From `0.0.0.0:P` to `127.0.0.1:P`, or back,
the deploy failed with "Address already in use".

**Cause.** A listener at any other address was bound while the predecessor's still listened.

**Fix.** If one of the predecessor's has that port, the successor binds once the commit has brought it. It sets `SO_REUSEPORT` on both for
that moment only, and stops the old one after its answer.

**Rejected.** `SO_REUSEPORT` for good would let two gateways share a metrics port unnoticed. Stopping the old one first cannot be undone if
the bind fails.

**Test.** `the_metrics_keep_their_port_at_a_wider_address_and_at_a_narrower_one`.

**Cost.** A scrape that waits in the old listener's backlog just then is reset.
