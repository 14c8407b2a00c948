# A list that dropped both of two judges came into force beside a proxy's holder

**Found by** a model that tested [clusters of two](../a-cluster-of-two.md) on real processes. The proxy caused it.

**How it showed.** One of two restarted while the other was cut off, and a newcomer was reloaded with a list of itself. There were two clusters, and a room had two confirmed orders.

**Cause.** The census asked only listed judges whether their partner may hold a proxy. One off the list counted as half of the bench all the same.

**Fix.** Counting such a judge as silent cured this. But there was a sibling, so [the proxy was taken out](../a-cluster-of-two.md#why-it-was-taken-out).

**Test.** `a_list_that_drops_both_of_two_judges_is_the_only_cluster_after_a_restart_in_a_split` and `one_of_two_that_restarts_with_a_list_of_itself_is_the_only_cluster_in_a_split`. Both scenes gave two homes before.

**Cost.** [ops-3](ops-3-deploy-of-two.md) is open again.
