# dials-11: a phone had no ID left to leave a route that drops large datagrams

**Found by** a model that tested the clients and connectors.

**How it showed.** After an outage of 1 s and a `rebind`, 12 of 12 phones stayed on such a route for 8 to 14 s, while TCP worked.

**Cause.** The rebind and the challenges of three narrow UDP routes took the four spares, since those routes answer a probe before a tunnel opens.
The server's replacements shared every packet with repairs, so the route dropped them.

**Fix.** Once a phone has found its route narrow, a tunnel has 750 ms to claim the last ID. [The options](../scarce-ids.md#on-a-narrow-route).

**Tests.** `a_phone_that_was_rebound_in_an_outage_leaves_four_narrow_routes_for_tcp` waited up to 6.4 s without the fix, and
`it_does_so_although_no_new_id_reaches_it` over 20 s. Both now keep P5's bound.

**What is left.** The replacements are still lost. Against a gateway of 0.2.0, 2 of 12 phones still waited 13 s, until [a tunnel could borrow an ID](../scarce-ids.md#a-tunnel-borrows).
The longest wait there is now 2.0 s, in one run.

**Cost.** A phone with one ID left reaches a wide UDP route about 750 ms later if TCP is blocked. It was not timed.
