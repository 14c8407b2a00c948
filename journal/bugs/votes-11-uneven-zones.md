# votes-11: five gateways in three zones lose every room with one zone

**Found by** a model that tested the cluster's control and its operator's tools. The zones were a, a, a, b and c, and zone a was lost.

**No choice of voters bears both promised faults.** To bear any two deaths, all five must vote with a quorum of three. More generally, any two quorums must meet.
To bear the loss of zone a, the gateways of b and c must be a quorum. To bear the deaths of those two, the three of zone a must be one. Those do not meet, so a cut between them would give two leaders.

The cluster bears the two deaths. `status` names a zone that has most of the voters, and the manual states the condition.

**Test.** `status_names_a_zone_whose_loss_the_cluster_cannot_bear`. The tester's script still fails.
