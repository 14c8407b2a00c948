# partings-7: a member that moved with its doubt lost its messages when one keeper died

**Found by** a model that tested [that cure](known-1-one-keeper-dies.md) from outside.

**How it showed.** One keeper was killed and the other paused, and the speaker then moved. Its acknowledged messages were given up, as before the cure.

**Cause.** A gateway trusted the orphan only by what it had seen since it had sent those messages itself.

**Fix.** The orphan names its own term and its other keeper. A third keeper can have been recruited only after that term had left the views, so it also does if the asker has seen that term go, and nobody but the dead keeper since.

**Test.** `nor_if_their_members_move_meanwhile`, which failed before.

**Cost.** About 30 bytes in such an answer.
