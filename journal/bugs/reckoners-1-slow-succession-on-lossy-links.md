# reckoners-1: on slow, lossy links one kill holds rooms up for 5 s (open)

**Found by** a model that checked a record of clients against the promises.

**How it shows.** Links take 20 ms each way, with 3 ms of jitter and 1% loss. After each of 18 kills of one gateway in three, some room elsewhere waited over 2.2 s, and up to 4.8. The manual promises 2 s.
Without loss and jitter it was 1.8 s, and with that loss at 1 ms it was 1.3 s. It widens [known-3](known-3-acknowledged-then-killed.md): 8 acknowledged messages were still waiting when their own gateway was killed too.

**Cause.** Untraced. The finder suspects [the links' throughput under loss](../rooms-on-lossy-links.md).

**Fix.** None was tried, and it has no test.
