# leads-10: unread datagram outcomes vanished in a take-over

**Found.** By a model that followed up other testers' leads. A task waited for good for 10 of 10 outcomes. It was known that unread
datagrams were lost too (K7).

**Cause.** The handles' record had only the streams.

**Fix.** Version 2 has the unread datagrams, outcomes and changes of path, and since when the peer is silent. Reading one asks for a new
copy.

**Test.** `unread_datagrams_and_outcomes_pass_and_those_that_were_read_do_not`.

**Cost.** An atomic load for each read, with `carry_over`. Version 1 has no room for them.
