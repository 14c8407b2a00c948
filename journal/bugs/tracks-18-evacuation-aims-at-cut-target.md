# A short evacuation offered everybody to a target that was cut off

**Found by** a model that ran other testers' leads.

**How it showed.** With `--drain-timeout 4s`, 200 of 200 movable phones were drained.

**Cause.** Connections waited for their one target until its link ended.

**Fix.** A connection goes to whoever [grants](../places-are-granted.md) a place. Another sibling is asked after 50 ms without an answer.

**Test.** `an_evacuation_takes_the_busier_sibling_if_the_other_is_full_or_refuses_or_is_cut_off`, which failed before.

**Its script** disconnected 0 of 200.

**Cost.** Each batch of moves waits a round trip for its grant, as it did for the sign of life before. Not timed.
