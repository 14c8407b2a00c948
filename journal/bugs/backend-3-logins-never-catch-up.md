# backend-3: logins that had to queue never got in

**Found by** a model that built a studio's backend from the manual.

**How it showed.** 700 players and 20 logins a second: 98 were back after 100 s.

**Cause.** Phones left after 5 s and the gateway closed after 10, while each abandoned call ran on.

**Fix.** A phone stays while the gateway says that the queue moves. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `logins_that_queue_for_half_a_minute_are_each_asked_for_once` in the simulator's `resume/tests/redials.rs`, and one of pages.
