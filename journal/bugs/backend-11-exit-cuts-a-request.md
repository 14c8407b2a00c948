# backend-11: a clean deploy cut a purchase in half

**Found by** a model that built a studio's backend from the manual.

**How it showed.** A request charged, and awaited a payment service. Its phone stopped waiting, `evacuate` returned after a second, and the exit ended the task.

**Cause.** Only a request's stream held up a drain.

**Fix.** Each `Reply` counts in `Owed::calls`, in a drain, an evacuation and a hand-over. All else that is owed has no deadline. These have the drain's, or 30 s after a hand-over, since a request may wait for an opponent who never comes, and such a server could otherwise never exit.

**Test.** `an_exit_waits_until_the_deadline_for_a_request_whose_phone_has_gone` and `a_hand_over_waits_for_a_request_whose_phone_has_gone`. Both failed on 0.3.0.

**Cost.** A server with a request that never ends takes its whole deadline to exit. Each call touches one counter that all workers share.
