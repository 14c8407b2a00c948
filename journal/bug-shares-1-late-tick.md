# A tick that is late once is bulk for good (shares-1, open)

**Found by** a model that tested the fixes to turns.

**How it showed.** A tick of 60 kB/s beside 40 downloads on 10 Mbit/s fell behind in an outage of 200 ms, never caught up, and was reset.

**Cause.** Two waiting messages are over 1,200 bytes, and so bulk. An even share of the line was less than the tick's rate.

**Tried, and undone.** A backlog whose largest post is a message had seven in eight of the line's turns at its priority. That [starved its siblings](bug-late-1-late-posts-starve-siblings.md).

**Rejected.** Counting such a backlog as a message. It would use up the room that keeps other ticks prompt, and go on through Keel's dips.

**Test.** `a_tick_that_has_fallen_behind_catches_up_beside_many_downloads`, in `moorline-core/tests/streams/shares.rs`. It is expected to fail.
