# settles-3: a roll-back failed for good, over far phones or vanishing ones

**Found by** a model that tested [the wait for stops](cuts-8-roll-back-confirms-discarded-bytes.md), with which it came.

**How it showed.** With 99 phones at 350 ms that each stopped a stream once a second, 10 of 10 roll-backs failed, each after six freezes. With 40 phones on 30 KB/s ticks, of which one
vanished every 5 s, 4 of 4 failed. The gateway itself stops such a phone's stream when it overflows.

**Cause.** The freeze waited 300 ms for the answers, and each had new stops. And there was always a phone that had yet to time out.

**Still open.** We let the freeze wait 750 ms more, and the far phones' run passed at the first try, with one wait of 411 ms. But that [ended healthy connections](signals-2-long-freeze-fails-phones-over.md), so it is undone.

For a phone that has vanished no wait helps. Such a connection [cannot pass rightly](cuts-8-roll-back-confirms-discarded-bytes.md), which leaves three courses.

| Course | Result |
|---|---|
| Refuse the roll-back | Chosen. Nothing is lost or ended, but the way back may be a drain. |
| After 30 s, end the connections that do not answer (`7f6851c`) | The finder's run passed after 32 s, with one wait of 763 ms. We undid it: a roll-back must keep every connection, and a phone in a tunnel comes back. |
| Mark the stream as evicted in its record | It would spare a phone that comes back with no FIN, but `ddf82da` would acknowledge its other bytes, and its `close` be `Ok`. |

**Tests.** `a_roll_back_waits_for_a_far_phone_that_has_a_new_stop_in_every_freeze` and `a_roll_back_passes_beside_a_phone_that_hears_no_stop` are expected to fail.
