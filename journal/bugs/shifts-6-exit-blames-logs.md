# shifts-6: a gateway that never had a room said that it owed logs

**Found by** a model that tested the operator's tools.

**How it showed.** While all gateways stopped, a second signal to an empty one gave status 1.

**Cause.** `Owed::logs` also stood for a vote that a sibling still needed.

**Fix.** `may_exit` asks for that by itself.

**Test.** `when_all_gateways_stop_those_without_links_stay_for_the_last`, whose check of `owed` failed before.

**Cost.** None.
