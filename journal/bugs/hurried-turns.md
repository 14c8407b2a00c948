# A writer that was late for the first time lost its turn beside abandoned sends

**Found by** a model that [read the changed promises again](../second-reading.md). The [fix of core-4](core-3-4-absent-writers.md) had cut 100 ms to 2.

**How it showed.** Twenty writers among 880 cancelled sends came 10 ms after their first wake-up. Some got no byte, and went to the back of the line.
One late writer alone does not show it, since it may take 2,400 bytes of the messages' room. Nor do shares over 5 s.

**Cause.** A hurried turn lapsed after 2 ms, and nothing remembered it.

**Fix.** The room is still lent out after 2 ms. But a writer that comes within 100 ms, and cannot take its turn, has the next one of its priority, and is not hurried in that.

| Option, not built | Why not |
|---|---|
| Leave every turn's room idle for 100 ms | A cancelled send looks like a late one. 170 a second would keep 41 KB idle, which is all of a phone's window. |
| Hurry only writers that have stayed away before | Most cancelled sends are their stream's first. |
| Give the turn back with its room, at once | Many writers that come together would hold many windows, against higher priorities too. |

**Test.** `writers_that_are_late_for_the_first_time_keep_their_turns_…` in `moorline-core/tests/streams/abandoned_waits.rs` failed before.

**Cost.** Such a writer may find no room at the instant when it comes, and is woken again with the next. CPU not measured.
A model that tested the fix saw writers that are 10 ms late get about a quarter less than before, beside 600 that cancel. That was not traced.
