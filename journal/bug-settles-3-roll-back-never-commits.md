# settles-3: a roll-back failed for good, over far phones or vanishing ones

**Found by** a model that tested [the wait for stops](bug-cuts-8-roll-back-confirms-discarded-bytes.md), with which it came.

**How it showed.** With 99 phones at 350 ms that each stopped a stream once a second, 10 of 10 roll-backs failed, each after six freezes.

**Cause.** The freeze waited 300 ms for the answers, and each had new stops.

**Fix.** It waits 750 ms, on top of its own 400. One long freeze costs less than six that fail.

**Test.** `a_roll_back_waits_for_a_far_phone_that_has_a_new_stop_in_every_freeze`.

**Cost.** A roll-back's freeze can last over a second.
