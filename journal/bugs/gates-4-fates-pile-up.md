# gates-4: a phone that never asks or never reads grows its gateway outside the budget (open)

**Found by** a model that tested the limits on one player. Twenty phones published empty messages within their limit. The gateway grew by 100 MiB in 20 s, while its budget of 32 counted 7.

**Cause,** by reading. Each held confirmation is an entry among a member's inserts, and only the group's log is charged.

**Fix.** None was tried. The design is to keep runs as counts, and to add the inserts to the charge and to what the member is owed.

**Test.** `testbed/known/finds/run gates-4` is expected to fail.
