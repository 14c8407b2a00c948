# known-41: 125,000 phones of one worker changed network, and streams stalled

**Found by** a model that measured a mass change of network.

**How it showed.** Streams waited 3 to 6 s, and up to 17 s on a host with eight such workers.

**Cause.** A worker admitted any number of quiet phones. Reading their probes, and a round of their turns, then took over 3 s.

**Fix.** [A worker admits 32,768](../places-for-a-round.md), by dial or by move. The other 92,000 are refused, so nothing is shown for them.
One traced wait had a cause of its own. A response and a challenge, both padded, spent the amplification limit, and a 48-byte echo waited for another round. Streams' bytes now take the place of that padding.

**Tests.** `tests/load/places.rs`, `moves_stop_at_the_limit_of_the_targets_workers` and `a_successor_keeps_more_connections_than_its_workers_would_admit`.

**Still open** if the limit is raised. `a_mass_move_stalls_no_stream_on_a_worker_whose_limit_was_raised` is expected to fail, with a wait of 12 s. Its 2,000 phones stand for 250,000. With 1,000 the simulated worker keeps the bound, which the real one did not.

**Cost.** 500,000 quiet phones need 18 workers, or a higher limit.
