# partings-4: a reader that had died long before counted as having read everything

**Found by** a model that tested the cure of [seed 90019](split-90019-heavy-loss.md) from outside.

**How it showed.** A gateway with a member was killed and restarted. 15 s later a message that reached nobody met a change of home, and then a pause of both keepers. It was dropped.

**Cause.** The home told the other keeper of attaches and detaches, but not of a reader that it had lost.

**Fix.** The keepers hear when a reader's way goes, and how far it had been sent.

**Test.** `a_dead_reader_is_not_taken_to_have_had_later_messages`, which failed before.

**Cost.** A log sends its roster once or twice more for each reader that it loses. Not timed.
