# A connection that fell silent in standby never said so (connectors-3)

**Found by** a model that tested the clients and connectors, from another's lead.

**How it showed.** The old path's round trip was 800 ms, and the second gateway was cut off after its handshake. The game was given that
connection, and then no event for 28 s: 3 of 3.

**Cause.** A silence is told once, and a candidate dropped it.

**Fix.** The candidate keeps it with its other events, unless it is heard again, and the failover acts on it at the take-up.

**Test.** `a_candidate_that_fell_silent_in_standby_is_soon_left_for_the_next`, scripted.

**Cost.** None known.
