# One byte from a stranger kept a game server from finishing its evacuation

**Found by** a model that tried to break the day's fixes.

**How it showed.** With a deadline of 4 s, `evacuate` had not returned after 40.

**Cause.** The fix of `studio-4` removed the deadline from the wait for unaccepted streams, and a server that only publishes never accepts.

**Fix.** A listener on which `accept` has never been called owes no task anything. Refusing dials until that call would turn phones away at every start.

**Test.** `a_stranger_does_not_hold_up_the_drain_of_a_listener_that_has_never_accepted`, which failed before.

**Its script** exits with 0.

**Cost.** A server that is drained before its first `accept` does not wait for what has arrived. It can still accept and read that afterwards.
