# relays-1: one old process's full group held up every other old process's posts

**Found by** a model that tested the take-over fixes on real processes. The fix of [ledges-2](ledges-2-logs-without-an-order.md) caused it, and it was never released.

**How it showed.** Two processes had been replaced, and one published to a full group. The other's post to a phone in no group took 3 to 9 s, in 4 of 4 runs.
If it relayed 24 MB meanwhile, the burst reset a healthy reader (ledges-10).

**Cause.** The merge of the logs stopped at the oldest item if that had to wait for room, or if its log had overfilled a group.

**Fix.** Such a log waits alone, and the others pass it. An ending in one of them first fetches all older items, full group or not, as the successor's own endings do.

I first meant to force the waiting items whenever another log had any, which keeps the whole order. It lost on paper: a debt is let in by a place in the group's line that
was taken for one message, so steady posts would have let a publisher overfill a slow group by up to 1 MiB at each turn.

**Tests.** `one_old_processs_full_group_does_not_hold_up_anothers_posts` failed without the fix. `but_the_others_fin_follows_the_posts_that_wait_behind_it` guards ledges-2.
In the tester's scripts the post took 34 ms, the 24 MB arrived whole, and ledges-2 and ledges-9 stayed fixed.

**Cost.** While one old process waits for a full group, another's posts and publications can pass its earlier ones, as the successor's own can. Each process's order holds, and no
ending passes anything. One more small allocation for each reading, not timed.
