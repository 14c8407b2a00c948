# wardens-4: a gateway that had been in, but never on this one's list, was awaited for ever

**Found by** a model that tested changes of the list, on real processes.

**How it showed.** A fourth gateway was stopped or killed before the others listed it. Later a room's keepers died and were restarted. The messages that waited for them kept their gateway from exiting, although every listed gateway was in.

**Cause.** [An added gateway](tallies-6-added-gateway-is-forgotten.md) counts as one that may return until a list has had it and dropped it. Nothing else ended that.

**Fix.** It is forgotten once it has said that it is leaving, and has neither a link nor a place in the view. One that has died says nothing, and may only be cut off. It is forgotten on the operator's word: SIGUSR2, or `vouch_for_list`.

**Test.** `a_gateway_that_no_list_has_had_is_waited_for_only_until_it_has_left_or_the_operator_says_so`. The tester's scripts were not run again.

**Cost.** A gateway that is unlisted, leaving and cut off is treated like one that has been taken off the list.

**Left.** The log does not name the gateway that is awaited.
