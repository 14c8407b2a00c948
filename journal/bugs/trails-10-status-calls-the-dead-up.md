# trails-10: with most voters dead, `status` called them up

**Found by** a model that followed other testers' leads on the real programs.

**How it showed.** Two of three were killed. The third listed all as up, with three copies of every shard.

**Cause.** It read only the last plan.

**Fix.** Without a leader it asks every member, and counts those that answer. Its first form always waited for the silent, so `recover` could miss a stopping gateway that exits at its first plan. It now answers as soon as there is a leader.

**Test.** `without_a_leader_status_shows_who_answers`, which failed before, and `recover_returns_as_soon_as_there_is_a_leader`.

**Still so.** Without a leader, the metrics of short shards keep their last values.

**Cost.** `status` takes half a second beside a silent gateway and no leader.
