# sextons-1: a shutdown of all beside a 0.2.0 gateway leaves the upgraded ones running (open)

**Found by** a model that tested the exits of a cluster's gateways on real processes. 846982ac has it too.

**How it shows.** Three gateways get SIGTERM at once while phones talk, and one runs 0.2.0. That one exits. In 4 of 18 rounds another then owed unconfirmed messages, and the third stayed for it. With all upgraded it was 0 of 24.
Both exit once the stopped one is off the list, or started again. Stopping upgraded gateways one by one can strand the last in the same way.

**Cause**, inferred. 0.2.0 leaves with a log to which messages were sent. They wait for that keeper to be restarted or unlisted, and the wait for rooms' messages has no limit.

**Fix.** None was tried.
