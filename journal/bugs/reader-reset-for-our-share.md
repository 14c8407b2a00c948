# A reader was reset while only our budget held it back

**Found by** a model's sweep of fresh seeds: `--crowd` 179951122300000, beside [a cure that was taken back](../waiting-for-memory.md).

**How it showed.** Three downloads were reset as stopped. The one that we traced was acknowledging about 150 KB a second.

**Cause.** A reader's progress was the bytes newly sent to it. It had more in flight than its share of the budget, so we sent none for a second.

**Fix.** Acknowledged bytes count too.

**Test.** `a_reader_that_acknowledges_steadily_is_not_reset_while_the_budget_holds_new_bytes_back` fails without the fix. The seed needed that cure's timing.

**Cost.** None is expected. Not timed.
