# wakers-1: a short suspend in a dial by TCP, with a new address on waking, skips a healthy first gateway

It is what is left of [pockets-2](pockets-2-suspend-in-a-dial-by-tcp.md), and no fix caused it: 846982ac has it too, in 18 of 23 dials.

**Found by** a model that tested clients' suspends, routes and sessions on real processes.

**How it showed.** Two healthy gateways had ferries, UDP was blocked, and all settings were defaults. A failover was suspended in its first dial, woke with a new address, and called `rebind_any`.
After 1.5 to 2 s it reported `HandshakeTimedOut` for the first gateway, and stayed at the second.

| Suspend | 0 | 1 s | 3 s | 4.5 s | 6 s |
|---|---|---|---|---|---|
| Astray, at a round trip of 150 ms | 0 of 29 | 0 of 22 | 13 of 18 | 15 of 19 | 0 of 19 |
| At 60 ms | 0 of 26 | 0 of 22 | 1 of 28 | 1 of 20 | 0 of 17 |

With suspends of 2 to 12 s and no new address, none of 91 went astray.

**Cause,** from reading. The tunnel is lost to the new address, so the dial needs TCP's turn and four round trips again, in what is left of its limit.
A failover gives a second dial only after an absence of `SLEEP_MIN`, 5 s, which assumes that only the ferry's timeout loses a tunnel.

**Fix.** A dial that runs out of time gets its second one after an absence of half its limit, which is 1 s, in place of the fixed 5 s. There is still only one for each address in a round, so [dials-7](dials-7-long-frames-keep-a-dead-server.md)'s tests pass.

**Test.** `a_failover_that_loses_its_tunnel_in_a_short_suspend_keeps_to_its_first_server` was expected to fail. Its ferry ends the tunnel, in place of a new address.

## A route that dies as the handshake ends

A connection may not move until its handshake is confirmed (RFC 9000 9), so it fell silent, and the failover took that for the server's failure. A new dial can take another route.
So a server whose connection falls silent unconfirmed gets one more dial before the next is tried. A server that really dies in that round trip costs its phone that dial's 2 s.

`a_failover_whose_route_dies_as_its_handshake_ends_keeps_to_its_first_server` failed without it, and `but_leaves_one_that_never_confirms_a_handshake` bounds it.
