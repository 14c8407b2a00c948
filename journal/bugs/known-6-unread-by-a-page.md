# known-6: `delivered` is `Ok` for bytes that a page never gets

**Found by** a model that tested browsers' closes. Another, which recorded a cluster's history, wrote its script. **It is open.**

**How it shows.** A server sends 21 bytes, sees them `delivered`, and aborts. Chromium's page reads 2 s later, and gets an error.

**Cause.** The browser acknowledges bytes for its page, and discards them when the session ends.

**Why no server can fix it.** Take two runs: in one the page reads at once, and in the other never. [A relay counted](page-loses-last-bytes.md#the-second-fix-ask-the-page)
no datagram from either browser as its page read a finished stream. So the server receives the same packets in both runs, and must give the same answer.

| A server could | What follows |
|---|---|
| Say `Ok` in both | Today's bug, in the second run. |
| Say nothing in either until the page closes | Every program that awaits `delivered` before its next step hangs with a browser. The close proves no read either: a page may close on a timer. |
| Say `Ok`, and never end the session first | `abort` would not end a session, nor a drain its process. A crash or a timeout loses the bytes all the same. |

Only the page can tell the two runs apart, so a receipt has to be the application's: an answer, or a close code. A session's `close` already confirms nothing without that.
No patch was tried, and the relay's count was not repeated on today's browsers.

**Test.** `testbed/known/cases/run known-6`.
