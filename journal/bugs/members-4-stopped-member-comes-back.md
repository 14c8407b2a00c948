# members-4: a stopped member that had gone came back after a take-over

**Found by** a model that tested the handles' take-over, by reading. Both ways were then repeated in tests.

**How it showed.** A publication after a take-over failed the close of a connection that had no member any more.

**Cause.** [A stream's note](members-1-2-which-stopped-members-pass.md) lost its group only if the member was dropped after the note knew of the stop. A task is woken just before that. And a restored member that nobody claims goes with its sender.

**Fix.** The note is also looked at when it learns of the stop, and when the sender is dropped.

**Test.** `a_stopped_member_that_is_dropped_just_as_its_task_is_woken_does_not_come_back` and `nor_does_one_that_a_successor_has_let_go_unclaimed` failed before.

**Cost.** None.
