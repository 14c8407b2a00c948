# A target that was only paused ended the connections on their way to it

**Found by** the models that read the journal for known bugs.

**How it showed.** `faults long_pauses` and `faults partitions` had resets, which their judge excused.

**Cause.** The source gave its records up once the target was out, or had been out of reach for 35 s.

**Fix.** Now [the record is kept until its answer](../unanswered-moves.md). A target that wakes refuses it, and the connection goes on at its source. A target that dies still ends them, and one that goes out still closes its unsettled connections, which prevents false resets.

**Test.** `a_connection_outlasts_a_pause_that_puts_its_target_out` and `nothing_is_given_back_that_a_target_serves_behind_a_cut`, which failed before.

**Cost.** The phones of a dead target are reset only once it is replaced or off the list. Until then they may time out, where they were reset in 3 s: `a_phone_is_reset_although_the_target_that_died_with_its_move_stays_dead` is expected to fail.
