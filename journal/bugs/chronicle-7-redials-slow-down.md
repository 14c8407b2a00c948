# chronicle-7, K43: each kill doubled the time for which a match was away

**Found by** a model that recorded a whole cluster under faults.

**How it showed.** Six kills 7 s apart cost 0.6 to 7.3 s.

**Cause.** Only a connection of 10 s ended the back-off.

**Fix.** A second of service ends it. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `kills_that_follow_a_phone_down_its_list_do_not_make_it_wait_ever_longer` in the simulator's `resume/tests/redials.rs`, seen to fail before.
