# A panic in `on_handshake_failed` left a failover neither dialling nor stopped (connectors-9)

**Found by** a model that tested the clients and connectors.

**How it showed.** After 15 s there was no connection and no `on_stopped`: 5 of 5.

**Cause.** A failover ends when a panic drops one of its connections' handlers, but not in the role that this one had during the call.
`redials_after` had the same gap.

**Fix.** A connection keeps a role that ends the failover until the application's code has returned.

**Test.** `a_panic_over_a_failed_dial_ends_it`, scripted.

**Cost.** None known.
