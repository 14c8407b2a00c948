# K6: a successor hears again of an end (not changed)

**Found.** By the audit, which counts the same end in a later process once.

**Cause.** Whatever the application still holds passes, even if it has ended, and every call on an ended handle gives its end, in one
process too.

**Fix.** None is possible in the library. It knows that a call returned the end, and not whether the task has acted on it, which may be
several `await`s later. A task that has done so drops the handle, or saves a note, and is then not told again.

**Rejected.** Leaving out whatever has given its end was the first design. It lost 237 of 14,330 confirmed uploads ([the
record](take-over-on-handles.md#tests)).

**Test.** `an_end_that_was_met_is_the_same_afterwards_and_a_note_of_it_passes` shows the same end, and the note on an ended connection.
`an_end_that_was_told_is_not_told_to_a_successor` is expected to fail.
