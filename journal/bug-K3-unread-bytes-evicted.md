# K3: the memory budget discarded bytes that were acknowledged and unread

**Found by.** The manual had it as a limit. The simulator's rooms found the worse case.

**How it showed.** Past the whole budget, the largest unread stream was stopped and its bytes freed, although a close of its
sender could say `Ok`. And past only five eighths, a room's member that paused in reading lost the messages that it had sent.

**Cause.** Eviction chose the larger half of a stream, whatever was in it.

**Fix.** A peer that does not read loses the half that waits for it, and the application decides about its requests. Past the
whole budget, readable bytes end their connection and not their stream. They are then offered once more, and the handles keep
them.

**Rejected, and wrong guesses.** We also slowed senders first, and [had to take that out](bug-redeploys-1-2-refusal-wedges.md).
Stopping the stream and keeping its bytes frees nothing, and its window bounds it already.

**Test.** `unread_bytes_that_must_go_end_their_connection_and_are_offered_once_more` and the test after it in
`moorline-core/tests/streams/pressure.rs`, and the rooms' rule `P5 needless end`.
`senders_wait_before_any_unread_byte_goes_for_memory` is expected to fail.

**Cost.** The last resort costs a connection, where it cost a stream, and nothing slows a sender within the credit that it has.
One discard is left: bytes that a handler has been offered, and has left for 5 s while their sender could send more and did not,
still go as a half message past three quarters. Both ends get an error for that stream.
