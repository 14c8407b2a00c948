# takeover-3 and K5: a stream had another outcome after a take-over on the handles

**Found.** By a model that tested take-overs: `NotOpen` in place of `Stopped(77)` and `Overflow`, and a `Reset(0)` that nobody sent. It was
known that `delivered` gave `NotOpen` for a finished stream that had arrived.

**Cause.** The record had one bit for the sending half, and no outcome. A finished stream cannot be given a writer, so nothing could tell
its outcome later. A reader's connection error was left out.

**Fix.** Version 2 saves the outcome. A stream that takes no more gets a detached writer, which its bridge tells the outcome when that
comes. A reader gets the error of its connection.

**Rejected.** Attaching a real writer to a finished stream would loosen the rule that a stream has one feed.

**Test.** `a_sending_half_has_the_outcome_that_it_would_have_had`, and `an_end_that_was_met_is_the_same_afterwards_and_a_note_of_it_passes`.

**Cost.** An outcome that was known before a take-over of version 1 is still `NotOpen` after it.
