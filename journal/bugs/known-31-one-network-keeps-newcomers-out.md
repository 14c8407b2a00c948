# known-31: one stranger kept every newcomer out

**Found by** a model that tested the memory budget.

**How it showed.** Connections that each left 12 KB unread, or one that left gaps and reconnected before it was judged, held three quarters of the budget. Every dial was refused.

**Cause.** Admission asked only how much was held, and not by whom.

**Fix.** [A few large networks leave an eighth to the others](../large-networks.md).

**Tests.** `a_peer_that_reconnects_before_it_is_judged_cannot_keep_incoming_connections_out` and `small_half_messages_on_many_connections_cannot_keep_incoming_connections_out`. Both failed before.
Their newcomers now come from another network. The old scenes, in which they share the stranger's address, are still expected to fail: `nor_can_it_keep_out_those_of_its_own_network` and
`nor_can_they_keep_out_those_of_their_own_network`. So is `nor_can_those_from_many_networks`.

**Cost.** Newcomers can take the budget to seven eighths or more, which leaves less room before the largest holders are ended. Past five eighths, each review sorts the connections that hold over 2 KiB. That was not timed.
