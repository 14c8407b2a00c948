# heirs-3: a message was heard twice amid an upgrade

**Found by** a model that tested the rooms' fixes, on real processes. The [orphans](known-1-one-keeper-dies.md) had caused it.

**How it showed.** Of four gateways, one ran 0.2.0. A room's second keeper was paused, so the home went on with one copy, gave a message and was killed. The 0.2.0 gateway then had SIGTERM, and the message was given again.

**Cause.** The asker distrusted an orphan only if a gateway that served as a home ran 0.2.0. One that is leaving does not serve, and has not gone yet either.

**Fix.** An orphan is believed only while every other member of the view has said that it keeps copies. Until then the question is repeated, since a member may only have had no link yet.
A 0.2.0 gateway that has gone since the keeper did was already counted as a third departure.

**Test.** `a_gateway_of_the_last_release_that_is_leaving_has_no_message_given_twice`, which failed before with "group order". The tester's script now passes, with four gateways and with five.

**Cost.** If the asker has no word from some member during the orphan's 5 s, the waiting messages are given up. Not timed.

**Left, by reading.** Views may lose two gateways in different orders. So a 0.2.0 gateway that goes out at nearly the same time as the keeper may be missed.
