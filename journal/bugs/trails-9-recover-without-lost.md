# trails-9: `recover` without `--lost` went ahead

**Found by** a model that followed other testers' leads on the real programs.

**How it showed.** A founder was paused before it had admitted itself, and a sibling recovered when it was only asked for the list.

**Cause.** A voter with no number was left out, and the empty list equalled the empty flag.

**Fix.** An empty `--lost` only ever lists. Such a founder goes by the number that the cluster would give first.

**Test.** `a_founder_that_has_no_number_yet_must_be_named_too`, which failed before.

**Cost.** None.
