# A page lost the last bytes of a close that reported success

**Seen.** A server did `send_last(data)` and then `close`, which is how the manual ends a connection. The page did nothing but
read. On loopback its read failed with "the session is closed" in 2 of 12 sessions in Chromium 148 (200 KB) and 1 of 12 in
Firefox 140 (19 bytes), and every `close` was `Ok`. With 20 ms of round trip, none of 24 failed. A drain cut a download in the
same way if its page paused.

**Cause.** A browser's network process acknowledges bytes long before its page has them, and fails every stream when the close's
capsule comes. The capsule left as soon as the last ACK had come, so the page had one round trip to read.

**Options.**

| | |
|---|---|
| Wait for a sign that the page has read | There is none. Credit comes only for each half window, and a stream that the browser opened has no slot to return. |
| Send the drain's capsule, and let the page close | Neither browser has `session.draining`. |
| Report every close of a session as undelivered | It saves no byte, and makes the verdict useless. |
| Wait in the flush | It needs a further state, and a page that reads all and then closes would turn `Ok` into `PeerClosed`. |
| **Fix the verdict as before, and send the capsule later** | Chosen. |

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
