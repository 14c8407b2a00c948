# chronicle-6, K80, K81: history aged while nobody could ask for it

**Found by** a model that recorded a whole cluster under faults. K80 and K81 were known from splits and lost majorities.

**How it showed.** Phones missed 3 s of a busy room, and a second gateway then paused for 14 s. Most had gaps, where the room should only have waited.

**Cause.** Copies trimmed by the clock, also while no join could be answered, and while a member's gateway was silent or its grace ran.

**Fix.** None of those times counts. [The design](../history-by-length.md) has the options and the cost.

**Tests.** In `moorline-log/tests/history.rs`, `history_does_not_age_while_its_shard_stands_still`, `history_waits_for_the_players_of_a_silent_gateway` and `history_waits_for_a_player_in_its_grace_and_no_longer`. All three failed before.
