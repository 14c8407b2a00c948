# confirm-4: a close said `Ok` although it cut a group's message

**Found by.** A model that tested confirmations.

**How it showed.** With `close` and then a drop or reset of the member, 13,109 to 32,768 of 200,000 bytes arrived, and the close
gave `Ok`.

**Cause.** A dropped member removed its cursor at once, on its own thread, and a reset in a close dropped the waiting
subscription. The stream then owed nothing.

**Fix.** Only the connection knows whether a close came first. So a dropped or reset member now fixes its end, and keeps its
cursor until the stream is reset. In a close a reset does nothing, as for any stream. `Group::members` still falls at once.

**Rejected, and wrong guesses.** Reporting the loss would have been true, but the manual promises delivery after `close; drop`. A
"closing" bit in the directory would free the log sooner, for one more racing flag.

**Test.** `a_member_that_is_dropped_or_reset_after_the_close_still_gets_whole_messages` in
`moorline-core/tests/streams/group_endings.rs`.

**Cost.** The member's share of the log is freed one turn later.
