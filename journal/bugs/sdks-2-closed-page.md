# sdks-2: a page logged in again after a close with a code

**Found by** a model that tested the clients in Chromium and C.

**How it showed.** After `close(7, …)` 4 of 4 pages were back in their room.

**Cause.** A graceful close waits 10 s for a page's own, and answers no probe. The page took that for a dead gateway.

**Fix.** On a connection with a session, a close with a code other than 0 waits 0.4 s. Keeping the old connection in the page would have let a banned player in for those 10 s.

**Test.** `a_graceful_close_with_a_code_does_not_wait_for_a_sessions_page` in `moorline-rooms`.

**Cost.** Raw bytes that such a page has not got by then are lost, and the close says that they are not confirmed.
