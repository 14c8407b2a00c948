# partings-5: a message in doubt waited for a reader that had died long before

**Found by** a model that tested the cure of [seed 90019](split-90019-heavy-loss.md) from outside.

**How it showed.** As in [partings-4](partings-4-dead-reader.md), but the dead gateway was not restarted. The message waited for it, so that its own gateway could not exit.

**Cause.** An ended log answered no doubt until every reader had spoken, which that cure made more common.

**Fix.** A doubt waits for a reader only if that was sent one of the entries in question.

**Test.** The cases of `a_dead_reader_is_not_taken_to_have_had_later_messages` with no restart.

**Cost.** None beyond that of partings-4.
