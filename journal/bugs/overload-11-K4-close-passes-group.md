# overload-11 and K4: a close passed what a group owed, and said `Ok`

**Found by.** A model that tested groups, memory and overload, on the library. K4 was in the manual as a limit.

**How it showed.** `member.finish()` and then `close()` gave `Ok` for 209 to 565 of 12,800 players who got neither the farewell
nor the FIN. Without `finish`, any message that the member had yet to fetch was lost in the same way.

**Cause.** A connection did not know its subscriptions. One that was parked, or between a publisher's unlock and its push, told
the stream nothing, so the stream owed nothing.

**Fix.** The endpoint keeps a set of each connection's places in groups. A close or abort looks them up, fixes each member's end
at the head of its log, and marks the streams that are owed anything. So a close answers for all that was published before it,
whoever holds the subscription. A subscription that finds its cursor gone resets its stream itself, which shuts the like window
between a review and its `Overflow`.

**Rejected, and wrong guesses.** Having `finish` always queue an operation cures overload-11 and leaves K4. A list in the
connection needs a word that `Connection` does not have, and a handle in the stream would keep idle room streams from being
compacted. Moving all that is owed into the stream's backlog would copy a hall's log for each member in a take-over.

**Test.** Four tests in `moorline-core/tests/streams/group_endings.rs`, and the loom model
`a_close_that_overtakes_a_publishers_wake_up_still_delivers_the_fin`.

**Cost.** About 30 bytes for each member, by estimate, and one more lock at a join, a leave and a close; not measured. A message
that is published after the close has begun is no longer sent, where it used to be by chance.
