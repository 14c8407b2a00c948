# A failover's end gave the wrong cause (clients-5)

**Found by** a model that tested the C interface.

**How it showed.** A server's close with code 7 gave "closed by this end" and no code. The game's own close, some time after a silence,
gave the timeout of a dial from that silence. 3 of 3 each.

**Cause.** Nothing recorded why a failover ended. The cause was guessed from the last failed dial.

**Fix.** The one function that ends a failover takes the cause and keeps it. It is `FailoverRef::end_cause`, `FailoverEnded::cause`, and
FAILOVER_ENDED's status and code. `FailoverEnded::last_failure` is set only if it is that cause.

**Tests.** `a_failover_does_not_blame_its_end_on_a_dial_from_an_earlier_silence` in the handles' suite, and
`a_failovers_connections_follow_each_other_whole_and_its_end_comes_last_with_the_cause` in `moorline-ffi`.

**Cost.** None known.
