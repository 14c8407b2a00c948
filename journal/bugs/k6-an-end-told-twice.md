# K6: a successor hears again of an end (not changed)

**Found.** By the audit, which counts the same end in a later process once.

**Cause.** Whatever the application still holds passes, even if it has ended, and every call on an ended handle gives its end, in one
process too.

**Fix.** None is possible in the library. It knows that a call returned the end, and not whether the task has acted on it, which may be
several `await`s later. A task that has done so drops the handle, or saves a note, and is then not told again.

**Rejected.** Leaving out whatever has given its end was the first design. It lost 237 of 14,330 confirmed uploads ([the
record](../take-over-on-handles.md#tests)).

**Looked at again,** since version 2 of the record could say what was told. Two programs make the same calls up to the pause: each gets the end from `closed`, and waits while
it holds the connection. One has written the end to its database, and the other is waiting to. No state of ours differs, so any rule repeats the first one's end or loses the second's.

| Leave out an ended connection if | What it would lose |
|---|---|
| The task that was told has finished | An end that it handed to another task, or that a second task has yet to ask for. |
| Nothing is saved or unread on it | The same, for a program that goes by `peer()` alone. |
| Never, but say that it was told | Nothing, but the successor still cannot tell whether that was acted on. A saved note can. |

ddf82da also promises that a connection passes for as long as it is held. A repeat is the safe side, and dropping the handle is the acknowledgement.
That did fail for a group's member, which [is fixed](ledger-2-left-member-comes-back.md).

**Test.** `an_end_that_was_met_is_the_same_afterwards_and_a_note_of_it_passes` shows the same end, and the note on an ended connection.
`an_end_that_was_told_is_not_told_to_a_successor` is expected to fail.
