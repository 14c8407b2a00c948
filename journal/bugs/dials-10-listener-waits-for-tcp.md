# dials-10: a phone on TCP that only listened waited for the ferry's backoff

**Found by** a model that tested the clients and connectors.

**How it showed.** After outages of 4.5 to 6 s, 4 of 17 phones got their next message up to 3.9 s late.

**Cause.** A phone dials another tunnel only while it is owed an ACK. One that only listens cannot know what it misses, and the ferry's TCP doubled its wait at each loss.

**Fix.** The ferry sets `TCP_RTO_MAX_MS` to a second. TCP would then give up after 15 s, so `TCP_USER_TIMEOUT` is the tunnel's idle timeout.
A PING every second from each phone was not built: it would keep every radio awake.

**Test.** `a_phone_that_only_listens_gets_its_message_soon_after_an_outage`, which failed without the fix.

**What is left.** The option needs Linux 6.15, and an older one draws a warning. Behind a proxy that ends TCP, the backoff is the proxy's.

**Cost.** One segment a second to a phone that is cut off with data in flight, for up to 60 s. A path whose round trip passes a second gets needless repeats. Neither was measured.
