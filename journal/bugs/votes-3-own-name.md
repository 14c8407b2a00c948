# votes-3: gateways advertised 127.0.0.1 on Debian

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** With machines' names as seeds, the cluster did not form.

**Cause.** A machine's own name resolves first, from its hosts file, and to the loopback.

**Fix.** The address is chosen once every seed has been looked up, or after 3 s. A gateway that had only the loopback exits once it finds a better route.

**Test.** `a_seed_on_the_loopback_that_resolves_first_is_not_advertised`, which fails without the wait.

**Cost.** A resolver that hangs delays a start by 3 s.
