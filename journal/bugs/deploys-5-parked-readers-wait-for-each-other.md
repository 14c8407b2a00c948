# deploys-5: parked readers waited for each other at a receive limit

**Found by** a small program on the handles. It needs no deploy.

**How it showed.** With a `receive_limit` of 64 KiB, a phone sent a message of 16,000 bytes on each of 8 streams, in turns. Each task
waited in `when_readable(16_000)`, as the manual says. None ever returned, and neither end got an error. One stream worked, and so did 100 with no limit.

**Cause.** `readable` takes no bytes, so the halves of messages used up the connection's credit. Its cap allowed only for the stream's own window.

**Fix.** While unread bytes take up half of the limit, any byte ends the wait. The task then holds its stream and reads on, as it does for a
message that is longer than half a window.

**Not chosen.** Capping each wait at the limit divided by the number of streams. That is 256 bytes here, even when one stream is open,
and nothing of ours bounds the streams that the server opens.

**Test.** `readers_that_wait_for_whole_messages_do_not_stop_each_other_at_a_receive_limit`, in `moorline/src/tests/take_over_handles/carried.rs`.
