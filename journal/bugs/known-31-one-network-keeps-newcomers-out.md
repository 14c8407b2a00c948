# known-31: one stranger keeps every newcomer out

**Found by** a model that tested the memory budget.

**How it showed.** Connections that each left 12 KB unread, or one that left gaps and reconnected before it was judged, held three quarters of the budget. Every dial was refused.

**Cause.** Admission asked only how much was held, and not by whom.

**Fix.** [One window of each connection counts, and an eighth of the budget for each other network](../places-and-backlogs.md). [An earlier cure](../large-networks.md) had let newcomers end established connections.

**Tests.** `a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out` and `half_messages_on_many_connections_keep_only_their_own_networks_out_and_newcomers_end_none_of_them`.

**What is left.** A stranger with very many connections keeps out its own /24 or /48, and one with six networks everybody.
