# sextons-2: a member's finish at a second deploy's commit vanished

**Found by** a model that tested the cure of [batons-2](batons-2-later-calls-pass-a-close.md) on real processes. That cure had caused it.

**How it showed.** An older process still published while its successor was replaced in turn. A member that was finished at that commit got neither FIN nor reset, and `is_complete` was true: 64 streams in 127 deploys, against 0 in 130 before.

**Cause.** An ending that meets a suspended log first queues a mark. From the commit on, a queue takes only calls that follow to the successor. So the mark was refused, and its error dropped the ending. `ConnectionRef::finish` shared those lines.
The scripted take-over forgets the older logs before it seals its queues, and a real one after, so no test had met that moment.

**Fix.** A refused mark is ignored. The finder ran its soak with that change: no hang, hole, repeat or misorder in 107 deploys. No other tester has tried it. It costs nothing that we know of.

**Test.** `a_members_finish_at_a_second_commit_is_not_dropped_while_an_older_log_is_unread`, which fails without it.
