# A tick that was late once was bulk for good (shares-1)

**Found by** a model that tested the fixes to turns.

**How it showed.** A tick of 60 kB/s beside 40 downloads on 10 Mbit/s fell behind in an outage of 200 ms, never caught up, and was reset.

**Cause.** Two waiting messages are over 1,200 bytes, and so bulk. An even share of the line was less than the tick's rate.

**Fix.** A backlog whose largest post is a message has seven in eight of the line's turns at its priority.

**Rejected.** Counting such a backlog as a message. It would use up the room that keeps other ticks prompt, and go on through Keel's dips.

**Test.** `a_tick_that_has_fallen_behind_catches_up_beside_many_downloads`, in `moorline-core/tests/streams/shares.rs`. It failed before.

**Cost.** A transfer that is posted in small pieces goes ahead of its equals. A pass over the line for each turn. Not measured. A group's late messages are not covered.
