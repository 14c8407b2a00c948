# A simulated cluster never healed

**Found by** a sweep of fresh seeds: `--cluster` 179950450700423. 2255, 9108, 12461, 12734, 13323 and 13921 end alike, 6 of the 13,000 from 1000 on.

**How it showed.** The last two gateways stayed out after every fault had healed.

**Cause.** One of three judges was dead, which held up each change of the list. The seed's operator did not wait for them: it removed and stopped a second judge, and then removed the dead one.
The survivor refused a list that drops a silent majority, as the manual says. [No rule can let it in](../dead-or-cut-off.md#a-dead-majority-that-is-removed-one-by-one), so the seeds' demand was wrong.

**Fix,** in the seeds. Their operator now [vouches for the list](stewards-3-recovery-restart-never-ends.md), as the manual and the log say. At first it restarted the judges. It does so only if nobody is in after the usual 5 s, and it has itself stopped most judges of a list
that may still be in force. The cluster must then heal in 5 s. A change that no lasting fault touches must now come into force in harsh seeds too.
Healing no longer gets a new list after every change that was held up. That help had hidden [two bugs](seeds-19-out-amid-a-push.md).

**Test.** `reloads_that_remove_a_dead_majority_one_by_one_bring_the_rest_back` keeps the old demand, and is expected to fail.

**Cost.** None in the product.
