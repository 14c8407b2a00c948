# `harbor_async` dropped confirmed messages that came just as it stopped a slow member

**Found by** a model that tested closes, by reading. A model that followed that lead repeated it.

**How it showed.** Slow members' last messages arrived as their tasks learnt of the overflow. `delivered` was `Ok` for 4 to over 20 of 1,200, which the room never heard.

**Cause.** The task saw that nothing was left to read, and then called `stop`. What the worker acknowledged between the two was discarded. A handler does both in one turn, and the handles had no way to.

**Fix.** `RecvStream::stop_and_keep` stops the peer on the worker, and leaves all that had arrived readable. The example calls it, and relays to the end.

**Rejected.** Looking again before the stop only moves the gap. Not stopping breaks the Harbor protocol.

**Test.** `the_async_gateway_relays_what_is_confirmed_just_as_it_stops_a_slow_member` sweeps the gap in steps of 10 microseconds, and failed before. `a_stop_can_keep_what_has_arrived`.

**Cost.** One more method. A member that floods is now stopped at once, and not at its first pause.
