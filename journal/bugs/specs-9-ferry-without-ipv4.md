# specs-9: a ferry on `[::]` refused IPv4 under `bindv6only`

**Found by** a model that tested the product against its specifications.

**How it showed.** 12 of 12 dials were refused, while the gateway's `[::]` served them.

**Cause.** The ferry left IPV6_V6ONLY to the system's default.

**Fix.** It clears it, for its metrics too.

**Test.** `a_ferry_on_every_address_serves_ipv4_whatever_the_systems_default`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
