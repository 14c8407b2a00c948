# gates-2: a phone that closes while it is slowed takes gateways past their budgets (open)

**Found by** a model that tested the limits on one player. It wrote 2 MB of empty messages to 16 rooms and closed. On budgets of 64 MiB its gateway grew by 465 MiB, and the other copies by 174 to 278.

**Cause,** by reading. A closing connection skipped the publishing rate and its seat's share, and each last offer had a new allowance that counts only lengths.

**Fix.** Only a part: the rate now holds while a connection closes. The script has not been seen to pass since, so the bug counts as open. What is left is to give players no last call, since a session sends its undecided messages again.

**Test.** `testbed/known/finds/run gates-2` is expected to fail.
