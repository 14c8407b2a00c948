# surges-5: beside tasks that await, pollers of a lower priority stand for up to 8 s

**Found by** a model that tested the memory budget and pollers, on real processes. **It is open.**

**How it shows.** Uploads of a higher priority await `send`, and lower ones poll `try_send` in slow frames. Some of those get nothing for up to 8 s, with [the pollers' parts](handsets-3-pollers-share-by-order.md) and without.

**Cause.** It was not traced. Probably [no room is held](handsets-3-pollers-share-by-order.md) for a late stream, and the tasks take it as soon as it is free.

**Fix.** None was tried.

**Test.** `lower_priorities_that_poll_move_beside_tasks_that_await` is expected to fail.
