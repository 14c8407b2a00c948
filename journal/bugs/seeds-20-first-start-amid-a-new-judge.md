# A first start never ended while two gateways listed one more judge

**Found by** a sweep of fresh seeds: `--cluster` 7100000281.

**How it showed.** Thirteen gateways stayed out after every fault had healed. Eleven had one list. A newcomer with a low number had a longer one, and so had one more gateway.

**Cause.** A first start's lists may differ by a gateway that is heard too. The shorter list's judges did not count one that would be a judge, and left the start to the longer list's judges.
But only the newcomer was one of those, and nobody else beat to it.

**Fix.** At a first start they count it. If both lists' benches then come into force, everybody needs both.

**Test.** `a_first_start_forms_although_only_a_new_judge_and_one_other_list_that_judge` plays the seed, which failed before.

**Cost.** None.
