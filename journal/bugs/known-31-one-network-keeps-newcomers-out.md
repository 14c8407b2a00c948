# known-31: one stranger keeps every newcomer out

**Found by** a model that tested the memory budget.

**How it showed.** Connections that each left 12 KB unread, or one that left gaps and reconnected before it was judged, held three quarters of the budget. Every dial was refused.

**Cause.** Admission asked only how much was held, and not by whom.

**Open.** [A cure by networks](../large-networks.md) was built, and taken back, since it let newcomers end established connections.

**Tests.** `a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out` and `small_half_messages_on_many_connections_cannot_keep_incoming_connections_out` are expected to fail.
