# W16: three promises had been deleted

**Found by** a model that read the history for weakened promises.

**Cause.** A shortening of the manual dropped that a take-over uses no packet number twice, that the other promises hold under overload, and that a newcomer has four even shares.
The take-over tests and the crowds still check the first two. The third had gone from the code with [lending](../newcomers.md): once all loans were spent, a newcomer had one share.

**Fix.** All three are back, and a flow that arrives under pressure again starts with a habit of two shares.

**Test.** `a_newcomer_has_four_even_shares_although_no_more_is_lent` in `schedule/flow.rs`. It failed before.

**Not restored.** A late writer's tested turn among 900 stays at 200 bytes. It was 1,800 before the line was redesigned.

**Cost.** Not measured.
