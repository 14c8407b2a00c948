# specs-4: a route that dropped full datagrams was kept until the connection ended

**Found by** a model that tested the product against its specifications.

**How it showed.** 12 of 12 phones had no tick for 60 s beside a working route.

**Cause.** Small packets were acknowledged, so no search began.

**Fix.** Missing packets with no full datagram since, or a stuck stream, have the client challenge the route in use. Challenge and response are padded. After three that fail while the server is heard, the route counts as owing an answer, and the usual search follows.

**Test.** `wifi_that_drops_large_datagrams_is_left`, which failed without the fix. The finder's script passed in one run, as did its control: the longest gap was 1.7 s.

**Cost.** 2,400 bytes every 8 s on a lossy route with only small packets, if the connection has another route. It was not timed.
