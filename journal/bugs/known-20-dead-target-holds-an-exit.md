# A target that stayed dead held its source's exit for ever

**Found by** a model that read the tests that [the fix for paused targets](known-20-paused-target-ends-moves.md) had changed. That fix caused it.

**How it showed.** `drain` and `evacuate` did not return until an operator restarted the target.

**Cause.** Only the end of either process gave a record back.

**Fix.** A source that leaves gives a record back once its deadline has passed, and the idle timeout since the move. No refusal could save the connection by then.
A record with any work goes to [the application's hook](known-9-both-gateways-act-on-a-state.md). A source that stays keeps waiting, since that repeats nothing in a long cut.

**Still open, with no fix:** the phone is not reset in 3 s. For that long the source hears the same from a dead target as from a paused one, whose phone must go on.

**Test.** `a_target_that_stays_dead_holds_an_exit_only_until_the_deadline_and_the_idle_timeout_have_passed`, which failed before.

**Cost.** A cut that outlasts both times calls that hook while the target serves.
