# votes-2: a member never rejoined if its seed's name did not resolve

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** A gateway on the wildcard was restarted after its seed's name had been deleted, and stayed out.

**Cause.** It found its own address only by the route to a seed.

**Fix.** The gateways that it remembers serve too.

**Test.** `a_member_rejoins_although_no_seeds_name_resolves`, which fails without them.

**Cost.** None.
