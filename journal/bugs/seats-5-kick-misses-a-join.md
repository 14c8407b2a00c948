# seats-5, K22: a kick missed a player who had no seat yet

**Found by** a model that tested sessions and their seats.

**How it showed.** `admit` took 300 ms, in which the player was banned and kicked. The player then entered. K22 is a kick between the loss of a log and the player's return.

**Cause.** A kick that found no seat left no trace, and a first join took an ended seat however old its admission was.

**Fix.** Each kick leaves an ended seat with a new number. A first join must name that number, so `admit` is asked again. A resume ends as kicked. A close leaves a mark, which ends every earlier resume that finds no seat. That lasts a day if the room had no seat, had forgotten one or was resumed from a lost log, and otherwise 10 minutes.
The first version gave such a resume only END. Two of 150 simulated seeds then had unknown fates with no word of the lost log, so it now gets a gap first.

**Test.** `each_kick_contests_the_joins_that_were_admitted_before_it` and `a_kick_or_a_close_in_a_new_log_ends_the_resumes_from_the_lost_one` in the ledger's `tests/seats.rs`. Both failed before.

**Cost.** A kicked player's next join takes one more round trip and call of `admit`.
