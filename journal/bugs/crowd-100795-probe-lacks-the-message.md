# A phone's message waits over 3 s in a mass move

**Found by** a model's sweep of 1,000 fresh crowds, from 179952400100000. The other 999 passed. Seed 179952400100795 fails without [that day's changes to the budget](../our-own-backlog.md) too.

**How it shows.** 1,145 idle phones change network at once, on a worker that is slowed 60 times. One has no echo after 3.03 s.

**Cause.** The phone sent 13 datagrams in 3 s, and only the last reached the worker. The path loses nothing, so the socket dropped the others. Its message was among them, 1.3 s after the move. The probe that got through, 1.7 s later, had no stream data,
probably because a probe repeats the oldest packet. So the gateway took the phone for an idle one, whose move can wait, and answered after 1.3 s more.

**Still open.** We had each probe that would repeat other frames repeat the oldest stream data too. The wait was 3.03 s as before, so that guess at the cause is probably wrong.

**Test.** `a_message_that_a_full_socket_drops_in_a_mass_move_is_answered_within_three_seconds` is expected to fail.
