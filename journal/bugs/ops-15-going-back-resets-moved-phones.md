# A gateway that came back without its cluster reset connections that it had moved away

**Found by** a model that tested the operator's procedures.

**How it showed.** All 27 phones that had no signal during the evacuation were reset by the next process.

**Cause.** Only a process with shared addresses held its resets.

**Fix.** Such a process leaves a note in its state directory. One without them that finds it sends no reset for as long as names are remembered. The phones' new gateways reach them with new IDs meanwhile.

The other cure is that the leaver stays until its IDs are retired. It was not built: one vanished phone would make nearly every evacuation take its whole 25 s, a phone may be silent for 30, and it does nothing after a kill.

**Still open:** a next process that is 0.2.0 or older, has no restart hints or state directory, or takes over from one that is waiting.
And a phone that was moved twice without signal, or refused once, is not reset but times out if all its packets land on that process: one change of IDs waits for the last to be answered.
The test met that in 1 of 48 runs, when a sibling that was still starting refused the first try. It now ends through a sibling, and
`a_silent_phone_is_served_through_a_source_that_has_come_back_without_its_shared_address` is expected to fail.

**Test.** `a_server_that_comes_back_without_its_cluster_does_not_reset_a_connection_that_has_moved`, which failed before.

**Cost.** That one start sends no reset for 109 s by default, so its dead connections' phones time out.
