# sextons-1: a shutdown of all beside a 0.2.0 gateway leaves the upgraded ones running (open)

**Found by** a model that tested the exits of a cluster's gateways on real processes. 846982ac has it too.

**How it shows.** Three gateways get SIGTERM at once while phones talk, and one runs 0.2.0. That one exits. In 4 of 18 rounds another then owed unconfirmed messages, and the third stayed for it. With all upgraded it was 0 of 24.
Both exit once the stopped one is off the list, or started again. Stopping upgraded gateways one by one can strand the last in the same way.

**Cause**, inferred. 0.2.0 leaves with a log to which messages were sent. They wait for that keeper to be restarted or unlisted, and the wait for rooms' messages has no limit.

**Fix.** None was tried.

**Test.** None. In the simulator a gateway that poses as 0.2.0 never exits here, unlike the real one. With three upgraded gateways and 40 talking phones in 20 rooms, one seed of six also left a gateway owing messages after 30 s.
That is untraced, and may be this bug without 0.2.0, or the scene's own kill 5 ms after `shut_down`.
