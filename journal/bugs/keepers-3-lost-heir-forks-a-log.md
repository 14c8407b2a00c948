# keepers-3: an heir that was lost amid its succession forked the log

**Found by** the tester of the keepers, a model.

**How it showed.** One kill or cut of a gateway that was taking its rooms back gave members silent gaps, and two orders.

**Cause.** A fix: [keepers](../second-copy.md). The heir's copy cut the third keeper's back, and never reached the old home. That struck the heir off, and gave entries
on the third keeper's earlier word. The third keeper then succeeded the heir, and filled those offsets with others.

The random model gave nothing until all had heard each change of the list. The code dropped that wait, so that a recruit's naming would not stall its room, and **wrongly
dropped it for strikes too**. 3,000 seeds missed it: none aims its fault at a returning gateway's succession.

**Fix.** After a strike, a home gives nothing until every other keeper has acknowledged it. One that has followed the heir never does.

**Test.** `an_heir_that_is_lost_amid_its_succession_forks_no_log` failed before, in 7 of its 12 phases.

**The script** `keepers/lost-heir-forks-a-log` passed one run of 25 rounds, and so did its control.

**Cost.** One round trip after a strike. Not timed.

**Seeds.** `moorline-sim --groups --succession` now aims there. Its first version struck within eight hops of the gateway's entry, and caught the planted bug in 1 of 400 seeds.
It now waits for a third keeper, and caught it in 5 of 400, first at seed 77. One of the five was a member without its FIN.
