# edges-2: a dial that changed network during a slow hook said hello twice

**Found by** a model that tested the operator's tools and the connectors.

**How it showed.** The verifier took over a probe timeout to vet a ticket, and the phone called `rebind` meanwhile. 80 of 80 dials
ended with PROTOCOL_VIOLATION, some after `connect` had returned. It was a regression from two fixes together, of turns-5 and
sources-9.

**Cause.** While the ClientHello was still with the TLS pool, the probe timer sent an Initial with only a PING. So the dial
counted as begun, `rebind` started a second TLS session, and the first one's result was applied to it.

**Fix.** A client sends nothing ahead of its ClientHello: with no packet sent there is no probe timer. A dial that has sent
nothing just goes on from the new socket.

Numbering the pool's jobs was rejected. It would have left the empty Initial, whose ACK makes a dial count as answered.

**Test.** `a_client_that_changes_network_while_its_hook_is_slow_says_hello_once`, which failed with that error.

**Cost.** None that we know of.
