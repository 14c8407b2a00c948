# After an unanswered move both gateways stored the same bytes

**Found by** a model that tested moves between gateways from outside.

**How it showed.** After a cut of 4 s, bytes in the parked states of up to 18 phones were stored on both gateways. `known-9` is the same for `moves_unread`.

**Cause.** The source restored a record while its target served from it.

**Fix.** A pause or a cut [gives no record back](../unanswered-moves.md). An unread FIN now keeps a connection, as unread bytes do. A connection that does come back says so from its first call,
by `Turn::is_move_unanswered` or `Connection::close_reason`.

**Still open:** if the target is killed before its answer arrives, or the source is shut down, nobody can know what the target did. Work that the application has put in its saved state,
or let pass with `moves_unread`, may then be done twice, and nothing forces a program to look at the mark. Not restoring it would lose it instead. The only cure is that a state keeps its connection until
it is declared to hold no work. That was not built: every program for 0.2.0 that saves any state would silently stop moving, and have all its phones drained at each deploy.

**Test.** `nothing_is_given_back_that_a_target_serves_behind_a_cut` and `an_unread_fin_keeps_a_connection`, which failed before. `no_parked_state_is_resumed_twice_after_an_unanswered_move` is expected to fail.

**Its script** stored nothing twice, in repeated runs for 112 s.

**Cost.** A task that parks a receiving half and never reads its FIN keeps the connection from moving.
