# A close starved a writing page of ACKs

**Found** by a model that tested browsers. A page wrote 20 bytes each 100 ms during the server's `close`. All 8 sessions ended after 6.4 s with "Network blackhole detected", without their unread results or the code.

**Cause.** A close acknowledges another stack's data only behind a stop. It spared a page's bidirectional stream that stop for 7.5 s, in case the page had yet to read it, and for 2.5 s if the page had paused a download.

**Fix.** A browser's packets are refused only while that stream's own half is all sent and not yet acknowledged. So the wait is for the network, and never for the page.

| Option | Outcome |
|---|---|
| A shorter time, or a count of packets | Not built. It is one more threshold, and [web-3](web-3-pages-close-behind-a-full-window.md) needs a few packets at most. |
| Acknowledge unfinished data with no stop | Not built. A page's `close()` would still fail, but its statistics would count discarded bytes as acknowledged. |
| **Stop at once** | Chosen. |

**Test.** `a_close_that_waits_for_a_page_acknowledges_its_writes_at_once_behind_a_stop`. The test that pinned the 7.5 s became `that_wait_stops_a_stream_late_only_while_its_own_half_is_being_repaired`. The finder's script and its control pass.

**Cost.** The sparing was for Firefox 140, which fails both halves at a stop. A page there that writes during the close should now lose what it has not read of that stream, with an error at both ends.
We expected `slow_pages` to fail for that, but it passes in Firefox 153, and 140 was not at hand. `discard` before the close avoids the stop.
