# budgets-2: an idle gateway refused good dials for its uplink

**Found by** a model that tested the cures for overload. [The cure of ledgers-3](../handshakes-on-a-full-uplink.md) caused it, and it was never released.

**How it showed.** After 25 abandoned handshakes and one vanished phone, 300 good dials drew 208 refusals.

**Cause.** One probe timeout counted as harm, and 17 unfinished handshakes were blamed however little they sent.

**Fix.** They are blamed only while they waste more than their ration would allow, and those that are a second old account for a second of that.
One timeout still counts, since a lone quiet phone gives no more. So a real flood of over 4 Mbit/s, beside phones that have mostly vanished, is rationed even on a wide uplink.

**Test.** `a_few_abandoned_handshakes_and_a_vanished_phone_hold_up_no_rush`. It failed before.

**Cost.** A flood is rationed some 125 handshakes later.

**The rest: an outage in a rush.** It strands handshakes and phones together, which looks like a flood. Lifting the ration once handshakes finish could not cure it alone: the first dials after the outage come a round trip
before any evidence, and the stranded handshakes' repeats overdraw the ration. So for 2 s after the last harm, a dial that the ration has no room for goes unanswered, as in the rush after a restart. And the ration doubles in
each period without harm in which most handshakes finish.

`an_outage_in_a_rush_has_nobody_refused` failed before, and now also demands that all 4,000 dials connect. On real processes, with 1,500 dials a second and an outage of 2 s, 12,760 and 1,845 were refused for the uplink
before, and none in two runs after. The cost is that in a real flood an honest dial may be refused only after about 7 s, where it was at once.
