# A watch takes longer than the manual says if only the way up dies

**Found by** a model that made `testbed/routes` judge its gaps. [The first measurement](../routes.md) had shown it too.

**How it shows.** `docs/routes.md` gives the watch's silence and two round trips, which is 165 ms there. In `dead_way_up`, three runs of three phones had median gaps of 229, 255 and 229 ms
between two messages, and 288 at worst. One tick of 50 ms in each is the stream's own. With both ways dead the medians are 143 to 170.

**Cause.** Recovery counts a silence from the first packet after the last ACK. If that ACK came after the first lost tick had left, the watch began a tick late.

**Fix.** The watch counts from when an answer was due to the first packet that the last ACK left open, and never from before that ACK, so a growing queue is no silence.

**Test.** `a_watched_match_leaves_a_dead_way_up_within_the_manuals_gap`. Its 25 phases gave up to 251 ms without the fix, and give up to 208, of which 50 are the tick. `dead_way_up` is held to the manual's figure again.
On real sockets at a load of 50 its medians were 202 and 203 ms. The worst were 219 and 222, which still misses the 215 of the case `checks-2`.

**Cost.** A watch can ask up to a tick and a round trip sooner when ACKs pause. The scripted ten minutes of 5% loss and the server's stalls still cause no move.
