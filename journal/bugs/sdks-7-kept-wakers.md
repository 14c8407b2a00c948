# sdks-7: a session kept every task that had awaited its end

**Found by** a model that tested the clients in Chromium and C.

**How it showed.** 90,000 finished tasks held 38 MiB, and each wait searched them all.

**Cause.** A dropped future removed no waker.

**Fix.** Each wait removes its own. `Room::poll_next` has no future, so its wakers still stay until the room's next event.

**Test.** `a_wait_that_is_cancelled_keeps_nothing_of_its_task` in the simulator, seen to fail before.
