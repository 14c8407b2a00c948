# A page lost the last bytes of a close that reported success

**Seen.** A server did `send_last(data)` and then `close`, which is how the manual ends a connection. The page did nothing but
read. On loopback its read failed with "the session is closed" in 2 of 12 sessions in Chromium 148 (200 KB) and 1 of 12 in
Firefox 140 (19 bytes), and every `close` was `Ok`. With 20 ms of round trip, none of 24 failed. A drain cut a download in the
same way if its page paused.

**Cause.** A browser's network process acknowledges bytes long before its page has them, and fails every stream when the close's
capsule comes. The capsule left as soon as the last ACK had come, so the page had one round trip to read.

## The first fix: half a second

**Options.**

| | |
|---|---|
| Wait for a sign that the page has read | There is none. Credit comes only for each half window, and a stream that the browser opened has no slot to return. |
| Send the drain's capsule, and let the page close | Neither browser has `session.draining`. |
| Report every close of a session as undelivered | It saves no byte, and makes the verdict useless. |
| Wait in the flush | It needs a further state, and a page that reads all and then closes would turn `Ok` into `PeerClosed`. |
| **Fix the verdict as before, and send the capsule later** | Chosen at first. |

The wait is half a second, or a sixteenth of what the flush has left if that is less. So a drain's forced closes, which have
200 ms, still give their code. It ends when the page closes. A Moorline peer is not waited for.

After the change, none of 36 sessions in either browser lost a byte or its code. A session whose streams end in a drain's last
half second now gets the capsule together with the CONNECTION_CLOSE, so its page may see a lost connection in place of the code.

It is a guess at time, and only narrows the hole: a page that reads later still loses bytes, with an error. The manual says so, and
how an application makes sure.

My first version kept the closing state until one microsecond after the capsule was due. The timer came later than that, so the
CONNECTION_CLOSE left with the first capsule. I blamed that alone, but the connection was also not woken for the capsule while its
application had yet to be told. Chromium reported a lost connection for 32 of 36 closes, which also shows that the two must not share a packet.

**A take-over dropped the capsule**, since the record had no place for it. The successor then sent the bare CONNECTION_CLOSE or
nothing, so the page had no code. The wait would have widened that from a round trip to half a second, so the record has it now.

## The second fix: ask the page

The half second was a guess, and a page that read later lost its bytes behind an `Ok`.

**What a browser signals.** A relay counted a browser's datagrams while its page read a finished stream, 2 s after it had arrived.

| The page | Chromium 148 | Firefox 140 |
|---|---|---|
| Reads 19, 20,000 or 200,000 bytes to their end | 0, 0, 0 | 0, 0, 0 |
| Closes the session | 1 | 3 |

My first count was 40 a second, all of them answers to the test gateway's new IDs. Chromium's network process frees a stream once it has
copied it into the page's pipe (`services/network/web_transport.cc`), so neither credit nor MAX_STREAMS can speak for the page. A page's FIN
says nothing either, since most pages finish their request before they read. Only the page's close says that it wants no more.

| | |
|---|---|
| Wait for the page's close, and call code 0 a success | False for a page that closes on a timer or in a `finally`, for a close whose first copy was lost, and whenever Firefox loses a code and gives 0. |
| **Wait for the page's close, and report it as what it is** | Chosen. It is `PeerClosed` with the page's code, which the application can give a meaning. It needs no new state: the flush is just never over early. |
| A drain that waits in the flush, too | The page would be unserved for 10 s with no sign of why. |
| **A drain that waits in its wind-down** | Chosen. The request's stream stops being lasting, so it holds the drain as any stream does. |

With no close from the page by the timeout, it gets the code and the server `Closed { delivered: false }`. A session that has never had a
stream for the server to send on closes at once, and so does a Moorline peer's.

**The price.** A page that only awaits `closed` hears a `close` after 10 s and a drain at its deadline. `abort` is still immediate.

**Stops in that wait.** With nothing in flight there is no probe timeout, so a writing page's packets would have been refused for good.
Its unidirectional streams are stopped at once. A bidirectional one is spared for three quarters of the time, since Firefox fails both halves on a stop.

**Tests.** `slow_pages`, `page_never_reads` and `drain` in `testbed/browsers`, and the last cases of `tests/sessions/endings.rs`. Firefox
first hung in two of them: within 10 s it collects a session that the page no longer holds.
