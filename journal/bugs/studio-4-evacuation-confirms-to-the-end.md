# An evacuation confirmed requests until 200 ms before it told the process to exit

**Found by** a model that ran the guide's backend as a studio would.

**How it showed.** With a store of 600 ms, the last 4 requests of each drained phone were delivered and never stored.

**Cause.** The deadline that closes connections also ended the wait for their tasks. It did the same to a drain after a hand-over, and to unconfirmed room messages (the exit of `known-2`). `Endpoint::drain` handed no log over at all.

**Fix.** No deadline ends the wait for [what is owed](../when-a-process-may-exit.md).

**Test.** `neither_a_drain_nor_an_evacuation_returns_while_a_task_holds_confirmed_bytes`, `a_drain_after_a_hand_over_waits_for_what_stayed_even_past_its_deadline`, `a_gateway_outstays_its_deadline_for_a_home_that_is_slow_or_cut_off` and `a_drain_hands_the_logs_over` failed before. `a_gateway_that_is_stopped_with_unconfirmed_messages_fails_and_says_so` has the exit status.

**Its script** stored all 1,740 requests, and left 0.4 s after its deadline. That of `known-2` had no breach in 14,148 messages.

**Cost.** The calls can return after their deadline, and a gateway that is cut off stays a minute longer.
