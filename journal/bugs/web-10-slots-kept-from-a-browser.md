# Chromium failed to open streams below the limit

**Found** by a model that tested browsers. After 15 requests had ended, 8 of a page's 120 calls failed, with a limit of 128.

**Cause.** Freed slots went back an eighth of the limit at a time, or when the peer ran low or asked. A phone then waits a round trip, but Chromium fails the call.

**Fix.** Another stack's session gets each slot back at once.

**Test.** `a_browser_gets_each_streams_slot_back_at_once`. The finder's script and its control pass.

**Cost.** A MAX_STREAMS frame for each of a page's streams, at worst in a packet of its own. Not timed.
