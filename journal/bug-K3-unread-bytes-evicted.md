# K3: the memory budget discarded bytes that were acknowledged and unread

**Found by.** The manual had it as a limit. The simulator's rooms found the worse case.

**How it showed.** Past the whole budget, the largest unread stream was stopped and its bytes freed, although a close of its
sender could say `Ok`. And past only five eighths, a room's member that paused in reading lost the messages that it had sent.

**Cause.** Eviction chose the larger half of a stream, whatever was in it. Nothing slowed a sender before that, since credit
cannot be taken back.

**Fix.** Three steps. A peer that does not read loses the half that waits for it, and the application decides about its requests.
Past seven eighths, a connection above the floor has data refused for any stream that already has unread bytes: the packet's other
frames are applied, and it is not acknowledged. If the whole budget is passed all the same, readable bytes end their connection
and not their stream. They are then offered once more, and the handles keep them.

**Rejected, and wrong guesses.** Stopping the stream and keeping its bytes frees nothing, and its window bounds it already.
Refusing all of a connection's data is the stricter bound, but deadlocks an application that reads one stream after another. Never
ending anything leaves a packet for each stream unbounded.

**Test.** `senders_wait_before_any_unread_byte_goes_for_memory` and the two tests after it in
`moorline-core/tests/streams/pressure.rs`, and the rooms' rule `P5 needless end`.

**Cost.** The sender takes a refusal for loss, so that connection's other streams slow down too. The last resort costs a
connection, where it cost a stream. The simulator now lets such packets go unacknowledged in seeds with a tight budget. One case
is left: bytes that a handler has been offered, and has left for 5 s while their sender could send more and did not, still go as a
half message past three quarters. Both ends get an error for that stream.
