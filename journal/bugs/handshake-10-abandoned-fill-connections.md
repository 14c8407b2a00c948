# handshake-10: near `connections_max`, abandoned handshakes have everybody refused

**Found by** a model that tested handshakes, TLS and resets.

**How it showed.** With `--max-connections 1000`, 150 one-datagram handshakes a second took every place, and no Retry was sent.

**Cause.** A handshake takes a connection's slot, but Retry and the 3 s deadline began only at a quarter of `handshakes_max`.

**Fix.** `is_crowded` takes the smaller of that and the places that connections leave. The newcomer counts too. Without that, the
one last place would go to an unproved address each time that it became free. The count is the workers' gauges, which need no lock.
Giving handshakes slots outside `connections_max` was rejected: a refusal would then come after the client counts itself connected.

**Tests.** `unproved_addresses_do_not_take_the_last_places_for_connections` and
`abandoned_handshakes_give_up_the_last_places_for_connections` in the core's `faults/crowding.rs`. Both failed before.

**Cost.** With fewer than four free places for each worker, every client without a token gets a Retry. CPU not measured.
