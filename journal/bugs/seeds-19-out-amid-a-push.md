# Gateways stayed out while lists were one gateway apart

**Found by** a model that took away the help that the cluster's seeds had been given in healing: seeds 801 and 5106. It found the second case below by reading.

**How it showed.** Every listed gateway ran and was heard, and still:

1. A cluster that had lost half of its judges stayed out while a newcomer was on only some lists.
2. After all had restarted, nobody came in if the longer list had reached a gateway but no judge.
3. A newcomer that outlived all the others never joined the cluster that they founded.

**Cause.** A census accepted a list that differs by one gateway only at a first start, and only if one of its judges had the longer list. In the third case the newcomer kept the old bench beside the new one.

**Fix.** A judge that is out, and [whose list lacks a majority of the judges in force](asides-5-pause-enforces-a-list.md), accepts such a list, if it hears that gateway too. The third has [the fix of K7's rest](known-7-fresh-start-beside-a-cluster.md).

**Test.** `a_cluster_that_has_lost_half_of_its_judges_comes_back_amid_the_push_of_a_newcomer`, `all_can_restart_amid_a_push_that_has_reached_no_judge` and
`a_newcomer_that_outlives_all_the_others_joins_the_cluster_that_they_found`. Each failed before.

**Cost.** After such an outage a newcomer can be a judge before all have its list. No format changes.
