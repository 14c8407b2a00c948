# admitted-11: a service with `pause` and no `amendment` was told that all was complete

**Found by** a model that tested the admitted limits (K11). Last calls counted ten uploads, the successor counted none, and `is_complete` was true.

**Cause.** The default `amendment` was empty, which looks like "nothing has changed".

**Fix.** The library cannot merge a state that it does not know, so it says what is true. If `pause` gave bytes, a handler had last calls, and the service has the default, the hand-over is not complete.
The old process logs why, and the successor's `on_predecessor_lost` is called.

Requiring the method would stop every service from compiling, and few have `pause`.

**Test.** `a_hand_over_says_so_if_last_calls_followed_a_pause_that_nothing_amends`, which fails without the check. The tester's script and its control pass.

**Cost.** A service whose last calls change nothing must add an empty `amendment` to be told that it is complete, as `moorline gateway` has.
