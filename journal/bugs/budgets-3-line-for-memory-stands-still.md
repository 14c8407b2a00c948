# The line for memory stood still for good

**Found by** a model that tested the memory budget from outside. [The cure of known-44](../waiting-for-memory.md) caused it, and it was never released.

**How it showed.** 40 phones with long room messages filled a gateway's 1 MiB. All their streams then stood still, with no error.

**Cause.** The way out of a deadlock was open only to the first in line, and not to a small need. A small need was first, and the borrowers that it waited for stood behind it.

**Fix.** While no debtor can repay without more memory, somebody is served, whatever the order of the line. The one kind of connection that is never served so, which holds half of the budget, ends after 5 s.

**Tests.** `every_message_finishes_whatever_the_order_of_the_line`, which failed before, and `a_connection_that_holds_half_of_the_budget_and_waits_for_more_ends_and_keeps_its_bytes`.

**Cost.** That ending. Not timed.

**That was not enough.** The finder's script still showed waits of 18 s. So the whole cure was taken back, with these tests.
