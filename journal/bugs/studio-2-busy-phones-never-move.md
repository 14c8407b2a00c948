# A phone whose requests overlap was never moved

**Found by** a model that ran the guide's backend as a studio would.

**How it showed.** With a request each 100 ms and a store of 150 ms, an evacuation drained 20 of 20 phones.

**Cause.** The hold on a connection's tasks left the next request unread, and unread bytes end the hold.

**Fix.** Once a hold has ended so, packets with stream data count as lost during the next. The phone sends them again, to the next gateway. The first hold takes them as before, since the work at hand may wait for the peer. Letting unread bytes pass instead would put them in doubt after a kill.

**Test.** `an_evacuation_moves_a_phone_whose_requests_always_overlap`, which failed before.

**Its script** disconnected 0 of 20, and the gateway left in 1.0 s.

**Cost.** Such a phone sees up to a second of loss in an evacuation. Each packet tests one more flag. Not timed.
