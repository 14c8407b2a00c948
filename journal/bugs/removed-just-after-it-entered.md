# A dead gateway that was taken off the list just after it had entered was awaited for ever

**Found by** the test of [the operator's word](stewards-3-recovery-restart-never-ends.md), which a model wrote.

**How it showed.** The survivor was in again, but never gave up a message in doubt, and so never exited.

**Cause.** A member that no list has had is a newcomer, and may return. The list was only looked at with each probe, and a reload came before the first.

**Fix.** A list is also noted as it is replaced.

**Test.** `a_gateway_that_has_lost_its_majority_confirms_its_messages_and_exits_on_the_operators_word`, which failed before.

**Cost.** None.
