# vigils-1: a keeper that was stopped in an outage exited the moment it was in again

**Found by** a model that tested the cure of [heirs-1](heirs-1-stopped-keepers.md) on real processes.

**How it showed.** All gateways lost each other, and a room's keepers had SIGTERM. They waited, and exited with 0 within 0.1 s of the healing. A phone's acknowledged message was given up in 5 of 6 rounds.

**Cause.** On entering, a gateway forgot who had been in its last view. The first to enter has only leavers in its view, which passed for a shutdown of all. Otherwise it waited only for those that were in already.

**Fix.** It remembers those processes until they are back, replaced or excused as before. While one is away, a leaver owes every copy, and every ended log whose last call that one has not answered.

**Test.** `a_keeper_that_was_stopped_in_an_outage_waits_for_those_that_are_back_after_it`. The tester's two scripts pass: no loss in 6 rounds with both keepers stopped, nor with the asker 4 s late.

**Cost.** If a gateway never comes back from an outage and stays listed, the keepers that were out with it wait at their exit, until it is restarted or off their list. That includes a later shutdown of all.
