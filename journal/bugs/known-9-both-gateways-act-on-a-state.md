# After a kill, both gateways could act on one saved state

**Found by** the models that read the journal for known bugs, and one that tested moves from outside.

**How it showed.** If a target was killed before it answered, the source's `accept` or `restore` gave the connection again. A program that followed the manual stored its parked bytes twice.

**Cause.** The target dies just before it acts or just after, and everybody else sees the same. The source said so only by a mark that no program had to look at.

**Fix.** A connection with a state or unread bytes moves only if the application has a hook for that outcome: `Service::restore_unanswered` or `ListenerOptions::on_unanswered_move`.
The record comes back by that hook alone. A stopped listener's tasks, which could resume such a state, now get `Moved`. [The options](../unanswered-moves.md#after-a-kill).

**Test.** `a_saved_state_keeps_a_connection_whose_service_cannot_be_told_of_a_doubt` and `without_that_hook_a_state_or_an_unread_byte_keeps_a_connection` fail without the rule.
`no_parked_state_is_resumed_twice_after_an_unanswered_move_but_by_the_hook_for_that` replaces the expected failure, whose move no longer begins without a hook.

**Cost.** A program for 0.2.0 that saves a state has its phones drained, with one warning, until it adds the hook. No format changes. Not timed.
