# deploys-4: a relay found its receiver sealed

**Found by** reading the manual's advice to hold a stay around `Poster::post`, and asking whose stay that is in a chat.

**How it showed.** A task had read a confirmed message from one phone, and asked for a stay on another's connection to post it.
That connection was at rest, so the take-over had sealed it. The task waited for the move and the move waited for the task.
After 1 s, in which every stream stood still, the sender was left behind and its task got `Moved`. The message could reach nobody.

**Cause.** Holding back shut work and errands in one step. An errand was admitted only on a connection that was itself in use.

**Fix.** Two steps. While a move is *near*, no stream is resumed or accepted, and errands are admitted everywhere. Once the work
that was under way has finished, the move is *wanted*, as before. The two share the same second.

| on real processes, 30 phones | deploys | relays that got `Moved` | connections closed |
|---|---|---|---|
| Before | 20 | 1,206 | 23 |
| After | 70 | 0 | 0 |

**Not chosen.** Admitting errands until the freeze. A task that takes one stay after another would never be found at rest, and would
lose its connection in each deploy.

**What remains.** A task that is left behind cannot reach a connection that has moved, except through a group. I first wrote that only
slow tasks meet this. But a phone that sends and closes just before the freeze leaves its task behind too: with the old process
paused now and then, 153 relays got `Moved` in 147 deploys. No wait closes that gap, so the manual says to relay through groups,
which lost nothing in any run. Sending late posts over the line, as publications go, would close it, and [since has](../late-posts.md).

**Test.** `a_task_that_is_under_way_can_still_post_to_another_connection`, in `moorline/src/tests/take_over_handles/gate.rs`.
