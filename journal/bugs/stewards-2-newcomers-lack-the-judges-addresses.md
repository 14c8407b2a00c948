# Gateways that were added with a list that had none of the judges in force never entered

**Found by** a model that tested the operator's procedures.

**How it showed.** Of ten gateways, the eight oldest were to be replaced. Three newcomers were still out after 40 s, and phones stalled on them.

**Cause.** They learnt the judges' numbers from the two gateways that stayed. But they took an address only from their list or from a roll, and those two had no roll.

**Fix.** A beat names the judges whose addresses its sender lacks, and the answer has them. A judge of the new list goes on asking every listed gateway until it has them all, since those that know may be none of its judges.

**Test.** `newcomers_enter_although_their_list_has_none_of_the_judges_in_force`, which failed before.

**Cost.** Two bytes in each beat and answer. 0.2.0 tells no address.
