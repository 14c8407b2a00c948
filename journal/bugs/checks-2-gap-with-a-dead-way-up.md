# A watch takes longer than the manual says if only the way up dies (open)

**Found by** a model that made `testbed/routes` judge its gaps. [The first measurement](../routes.md) had shown it too.

**How it shows.** `docs/routes.md` gives the watch's silence and two round trips, which is 165 ms there. In `dead_way_up`, three runs of three phones had median gaps of 229, 255 and 229 ms
between two messages, and 288 at worst. One tick of 50 ms in each is the stream's own. With both ways dead the medians are 143 to 170.

**Cause,** by reading and only in part. The phone still hears its server, so the silence counts from when an ACK was due: a round trip after its first lost packet (`missing_since`).
That makes 235 ms. A search that has seen no steady flow also asks the route in use first, which may be the rest.

**No fix was tried,** and no test fails on it: `dead_way_up` prints the gap, and allows twice the manual's.
