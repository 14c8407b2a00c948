# On a slow path with its first server dead, a failover never connected (clients-6)

**Found by** a model that tested the C interface.

**How it showed.** With a round trip of 2.1 s there was no event in 75 s, while the live gateway completed six handshakes for each client.

**Cause.** A round of timeouts is taken for a tunnel. The second round had a longer limit and reached the live server, was dropped for
not being at home, and the new start also reset the limit.

**Fix.** Beginning again keeps the limit. Only the loss of a connection resets it.

**Rejected.** Not beginning again: that is what makes a match's phones [meet after a tunnel](../failover.md).

**Test.** `a_slow_path_is_not_taken_for_a_tunnel_for_ever`, scripted.

**Cost.** A phone that leaves a long tunnel and finds its home dead waits the longer limit there, up to the handshake's 10 s, where it waited 2.
