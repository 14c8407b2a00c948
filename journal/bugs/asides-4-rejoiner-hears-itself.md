# asides-4: after both keepers were away, a phone that joins again hears its own old message

**Found by** a model that tested the cures of rooms from outside. **It is open.**

**How it shows.** A phone says "old", gets code 3, joins again and says "new". It then hears "old", and others hear "new" first.

**Cause.** A fix: 0.2.0 lost "old", which now [waits for the keepers](../both-keepers-away.md) while the room goes on. That entry shows that the message, the order or the room must give, in any protocol that keeps a room on fewer than half of the judges.
The fix stays, since the loss was worse.

**Test.** `a_message_that_has_waited_for_both_keepers_is_passed_by_no_later_one` is expected to fail.

**The simulator's rules** excuse no more than that. `call order` lets a member's message be passed only if its own gateway has sent it, or an earlier one, to another log with no answer, and it may pass nothing itself.
`two places` allows a second place only for an entry behind all that any gateway has read of the first log.
