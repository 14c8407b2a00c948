# shifts-4: when all gateways stopped, those without links left at once and put the rest out

**Found by** a model that tested the operator's tools.

**How it showed.** Of seven gateways, four exited after 1 s. Every member got code 3, and one gateway failed with unconfirmed messages.

**Cause.** Only a link says that a sibling is leaving. A gateway with none took them all for staying, and took its vote with it.

**Fix.** A leaver that knows of no gateway that stays dials those that it has not heard, and waits for them.

**Test.** `when_all_gateways_stop_those_without_links_stay_for_the_last`, which failed before.

**Cost.** Such a leaver dials every sibling. Not timed.
