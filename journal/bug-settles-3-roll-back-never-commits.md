# settles-3: a roll-back failed for good, over far phones or vanishing ones

**Found by** a model that tested [the wait for stops](bug-cuts-8-roll-back-confirms-discarded-bytes.md), with which it came.

**How it showed.** With 99 phones at 350 ms that each stopped a stream once a second, 10 of 10 roll-backs failed, each after six freezes. With 40 phones on 30 KB/s ticks, of which one
vanished every 5 s, 4 of 4 failed. The gateway itself stops such a phone's stream when it overflows.

**Cause.** The freeze waited 300 ms for the answers, and each had new stops. And there was always a phone that had yet to time out.

**Fix.** It waits 750 ms, on top of its own 400. One long freeze costs less than six that fail. Phones that are out of reach are waited for 30 s, in which each comes back or meets the default
idle timeout. If there are still some, the freeze ends the connections that do not answer.

That gives up "a roll-back keeps every connection" in this one case. Such a connection [cannot pass rightly](bug-cuts-8-roll-back-confirms-discarded-bytes.md), so the other courses were a false
confirmation, or a drain, which ends them all. Marking the stream as evicted in its record would spare a phone that comes back with no FIN, but `ddf82da` would acknowledge its other bytes, and its `close` be `Ok`.

**Tests.** `a_roll_back_waits_for_a_far_phone_that_has_a_new_stop_in_every_freeze` failed with 300 ms. `a_roll_back_that_gives_up_on_a_peer_ends_only_that_connection_and_confirms_nothing`
plays the workers' part of the last resort. Its 30 s have no test.

The finder's runs then passed at the first try: the far phones with one wait of 411 ms, and the vanishing ones after 32 s, with one of 763 ms.

**Cost.** A roll-back's freeze can last over a second, and it can end the connection of a phone in a tunnel.
