# upgrades-3: dead routers of a multipath route stalled established phones

**Found by** a model that tested the operator's tools. It was a gap in the fix of [shares-5](shares-5-dead-routers.md).

**How it showed.** With stock buffers and a route over 8 live and 8 dead routers, hashed by ports, 300 dials a second held phones on another device for 2 to 3 s again and again: 6 of 6.

**Cause.** The question for the next hop had no destination port, so the kernel named another router than the datagram took. Answers for dead routers then filled the established socket.

**Fix.** The question has the port.

**Test.** `the_router_that_is_judged_is_the_one_that_a_multipath_route_hashes_the_ports_to` compares the forecast with what arrives, for 64 ports. It failed before. The finder's script shows no stall (one run).

**Cost.** None.
