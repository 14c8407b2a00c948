# radios-2: a network that came back in a failover's first round cost it a healthy gateway

**Found by** a model that tested the clients' fixes.

**How it showed.** After a sleep of 35 s and 3 s with no network, or an outage of 33 s with a list of twenty, 6 of 6 phones stayed at whichever server they were trying.

**Cause.** Only a whole round with no answer counted as having been cut off.

**Fix.** So does a sleep through the timeout, and a timeout while no server has answered. The first answer then sends the phone back to its own server, once.

**Tests.** `so_does_one_whose_first_dial_after_waking_had_no_network` and `so_does_one_whose_list_is_too_long_to_have_been_tried_meanwhile` failed without it. The finder's script and its control lost 0 of 6, in one run each.

**Cost.** If that server is really dead, such a phone spends `dial_timeout` on it twice.
