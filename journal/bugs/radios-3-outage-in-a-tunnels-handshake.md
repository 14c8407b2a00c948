# radios-3: an outage in a tunnel's handshake stalled streams past P5's bound

**Found by** a model that tested the clients' fixes. The first form of [handsets-5](handsets-5-redial-storm.md)'s fix caused it.

**How it showed.** After an outage of 2.7 s that began as a tunnel connected, streams waited up to 3.1 s more.

**Cause.** The phone gave a tunnel that had connected 5 s, and TCP had backed off for as long.

**Fix.** The first such tunnel has 3 s. If the next connects too, the network works and the ferry is busy, so that one has 10.

**Test.** `a_phone_that_waits_at_a_busy_ferry_dials_once_more_after_three_seconds` pins both waits. The finder's script gave 0.8 to 1.2 s, in one run.

**Cost.** A busy ferry gets a second connection from each phone 2 s sooner. An outage in that second handshake too can cost 10 s.
