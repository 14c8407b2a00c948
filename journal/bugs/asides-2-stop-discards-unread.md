# asides-2: the stop for a message in doubt discarded acknowledged ones that were unread

**Found by** a model that tested the cures of rooms from outside.

**How it showed.** With `--receive-rate` and both keepers paused, 35 of 60 delivered messages were never heard.

**Cause.** The stream was stopped unless it waited for room.

**Fix.** It is stopped only if nothing is unread. On the handles, what a task has yet to read now comes before `ReadError::GroupLost`.

**Test.** `a_member_whose_message_is_in_doubt_is_not_stopped_while_its_later_ones_are_unread`, which failed before. The handles' part has `what_a_task_has_yet_to_read_comes_before_the_loss_of_its_group`, which fails with that part taken out.

**Cost.** None.
