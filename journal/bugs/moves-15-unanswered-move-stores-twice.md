# After an unanswered move both gateways stored the same bytes

**Found by** a model that tested moves between gateways from outside.

**How it showed.** After a cut of 4 s, bytes in the parked states of up to 18 phones were stored on both gateways. `known-9` is the same for `moves_unread`.

**Cause.** The source restored a record while its target served from it.

**Fix.** A pause or a cut [gives no record back](../unanswered-moves.md). An unread FIN now keeps a connection, as unread bytes do. A connection that does come back says so from its first call,
by `Turn::is_move_unanswered` or `Connection::close_reason`.

What a kill leaves in doubt is [known-9](known-9-both-gateways-act-on-a-state.md).

**Test.** `nothing_is_given_back_that_a_target_serves_behind_a_cut` and `an_unread_fin_keeps_a_connection`, which failed before.

**Its script** stored nothing twice, in repeated runs for 112 s.

**Cost.** A task that parks a receiving half and never reads its FIN keeps the connection from moving.
