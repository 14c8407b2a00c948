# sdks-6: a page's brief messages were heard up to 8 s late

**Found by** a model that tested the clients in Chromium and C.

**How it showed.** 30 KB/s on an uplink of 16 KB/s.

**Cause.** Chromium takes about 120 KB before a write waits, and a message cannot expire there.

**Fix.** After each 4 KB of brief messages a page asks for their fates. It holds a message back while that answer is later than the quickest one by the message's lifetime. Its patience also allows for long messages to leave.
A first try took the quickest answer from the ASKs alone, and the oldest message was still 5.1 s old, since even the first ASK had queued. With the JOIN's answer it is 1.8 s, against C's 1.4 s.

**Test.** Two of the uplink in `connections.test.ts`, seen to fail before.

**Cost.** An ASK for each 4 KB of brief messages.
