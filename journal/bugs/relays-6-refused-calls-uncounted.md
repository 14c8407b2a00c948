# relays-6: calls after relaying had failed left `is_complete` true

**Found by** a model that tested the take-over fixes, as a lead. It was shown in a script only.

**How it showed.** If relaying failed while nothing was waiting, no loss was counted. Later posts gave `Gone`, publications gave `Full`, and a member's finish gave nothing.

**Cause.** Only accepted items were counted.

**Fix.** Each of those counts.

**Test.** `every_call_that_comes_after_relaying_has_failed_counts_as_lost` failed without the fix.

**Cost.** None.
