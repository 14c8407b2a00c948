# tunnels-5: a ferry was ready beside a gateway that had never served

**Found by** a model that tested browsers and ferries. `/readyz` said 200 while the gateway waited to join its cluster, and up to 7 of 24 dials by TCP timed out.

**Cause.** Silence leaves the last answer standing, since it may be only load. Before any answer, the ferry assumed a good one.

**Fix.** It assumes a bad one.

**Still so.** A ferry stays ready beside a gateway that dies, if ICMP is dropped (K140), and beside one that answers but is not in its cluster (runbooks-3).

**Test.** `nor_is_it_before_its_gateway_has_first_answered`, which fails with 0.3.0's program. The tester's script passes.

**Cost.** None.
