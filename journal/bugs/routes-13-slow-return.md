# routes-13: a connection never returned to a route with a round trip of over 500 ms

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** 8 of 8 phones stayed on the metered network.

**Cause.** Each probe, a second after the last, forgot a return's challenge. Past a round trip of 1 s every probe also counted as lost.

**Fix.** Each probe has its own ID and time, so a route's round trip is known. Probes and challenges are waited for by that measure.

**Test.** `a_connection_returns_to_a_better_network_however_slow_that_is`, which failed without the fix. The finder's script passed in one run, as did its control: all 8 were back after 7 s.

**Cost.** Up to 256 bytes for a route that does not answer. It was not timed.
