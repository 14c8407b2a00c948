# K9: a copy that was killed in a stop made a log's end unknown

**Found by** a model, in a reading of how logs are closed.

**How it showed.** It was only reasoned: a log's copies stop behind a cut, one is killed, the others exit, and a gateway on the far side gives up its messages.

**Cause.** Copies outstayed their deadline only if all three had said that they leave, which the killed one never did.

**Fix.** They outstay it for any member outside their row that may be staying. [The design](../stopping-beside-silence.md) has the rule.

**Test.** `copies_outstay_their_deadline_for_a_gateway_that_is_cut_off_though_one_of_them_is_killed` in `moorline-sim/tests/shards/faults/stops.rs`.

**Cost.** A gateway that is cut off with copies needs a second signal.
