# leaves-4: `hand_over`'s callback came after 10 s although last offers were still owed

**Found by** a model that tested the fixes to drains and closes. ddf82da makes [no last offer at all](watches-8-deploy-skips-the-last-offer.md).

**How it showed.** 300 handlers of one worker saved nothing, and took 50 or 60 ms each in `on_closed`. The old process exited in answer to the callback, and 33 to 159 confirmed streams were never offered.

**Cause.** The wait for the last calls had the deadline of a take-over's other steps, and its failure was ignored.

**Fix.** It lasts until every worker has finished or the server is dropped, with a warning every 10 s. The successor serves by then, so no peer waits. The only other ignored deadline, in `Import`'s drop, has no handler to call.

**Test.** `the_hand_over_is_reported_only_after_the_last_calls_however_long_they_take` failed before. The finder's script then lost 0 of 3,198.

**Cost.** A last call that never returns, as one that waits for a thread that `pause` has stopped, now keeps the callback from coming. So does a hosted driver that is no longer stepped.
Meanwhile [a crashed successor cannot be restarted](lasts-2-stuck-last-call-blocks-a-restart.md).
