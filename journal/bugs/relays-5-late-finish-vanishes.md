# relays-5: a member's late finish vanished

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** After a roll-back to 0.2.0, a late finish was dropped. The stream stayed open, and `is_complete` was true. So it was with any successor once the old handlers had been dropped.
The library's own threads keep those until the server is dropped, and a program that steps its workers may drop them at once.

**Cause.** The call was refused, and `Member::finish` returns nothing.

**Fix.** Where the successor takes no such call, the stream is reset and a loss is counted. Otherwise it follows for as long as the old process relays.

It had stopped with the handler for the sake of programs that tidy up. So a finish in the drop of a handler that has passed still does nothing. A thread that finishes its members
because their handlers have gone now ends those streams in the successor, which has an upgrade step. The library cannot tell that from a match that has ended in the old process, and a FIN
between two messages is the smaller harm than a member that goes on hearing. `ConnectionRef::finish` stays as it was: it has an error to give, and its FIN could cut a download short.

**Tests.** `a_members_finish_after_a_hand_over_to_0_2_0_ends_its_stream` was an expected failure. `a_members_finish_follows_after_the_old_handlers_have_been_dropped` failed without the fix,
and `but_not_one_in_such_a_drop` guards the exception. The tester's script was not kept.

**Cost.** That upgrade step.
