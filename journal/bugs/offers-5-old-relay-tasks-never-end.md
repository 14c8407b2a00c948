# offers-5: after a hand-over, `publish_waiting` in an old task never returns (open)

**Found by** a model that tested the fix of [watches-8](watches-8-deploy-skips-the-last-offer.md). In `ddf82da` the old tasks are not even told of the end.

**How it showed.** Tasks read, called `publish_waiting` and stored. After a deploy to a successor without `carry_over`, all 100 were still in that call 3 s later, so none stored its confirmed bytes.
Without the publish, all read to the end.

**Cause.** A group is full from the freeze on, since its log has been copied, and only an abandoned take-over ends that. `publish_waiting` has no error to give.

**Fix.** None, since it was found after the last change to the product. The commit would have to mark each group as handed over and wake its publishers. The call could then return with nothing published,
which drops a message in silence, or give an error, which changes the signature of it and of `poll_publish` for every program. To deliver the message, the old process would have to pass it to its successor after the commit, in a new version of the take-over.

**Test.** `a_relays_old_task_ends_after_a_hand_over` is expected to fail. `a_relays_task_ends_after_its_phone_has_closed` is the same scene with a close in place of the deploy, and passes.

**Cost.** As above: a silent drop, a break of the interface, or a new version. A program can race the call with its connection's `closed` today.
