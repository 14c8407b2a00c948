# partings-7: a member that moved with its doubt loses its messages when one keeper died

**Found by** a model that tested [that cure](known-1-one-keeper-dies.md) from outside.

**How it showed.** One keeper was killed and the other paused, and the speaker then moved. Its acknowledged messages were given up, as before the cure.

**Cause.** A gateway trusted the orphan only by what it had seen since it had sent those messages itself.

**Open. Its fix was undone.** In db206f0d the orphan named its own term and its other keeper, and was trusted if the asker had seen that term go, and nobody but the dead keeper since.
That took the order of the asker's views for the order of the home's. A model that tested it had a third keeper go out 0.2 s after the paused one, and a member heard a message twice in 8 of about 23 runs ([heirs-4](heirs-4-third-keeper-goes-out-too.md)).
A silent repeat is worse than the old loss, whose sender has had code 3.
The commit "Find an orphan whole on the word of every gateway that could have gone on" cures this too. It had no tester, and [was reverted](heirs-2-orphan-is-distrusted.md).

**Test.** `nor_if_their_members_move_meanwhile` is expected to fail.
