# runbooks-4: a shared address as the seed led to a second cluster

**Found by** a model that followed the operator's runbooks.

**How it showed.** The new gateway held that address too, so it greeted itself, and advised an `init` that succeeded.

**Cause.** Only an address that was given was checked against the shared ones.

**Fix.** A gateway that reaches its seeds only from a shared address exits with that cause.

**Test.** `a_gateway_that_reaches_its_seeds_only_from_a_shared_address_exits`. The failure before was seen by the tester's script.

**Cost.** None.
