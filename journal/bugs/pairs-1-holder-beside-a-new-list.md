# A list that dropped both of two judges came into force beside a proxy's holder

**Found by** a model that tested [clusters of two](../a-cluster-of-two.md) on real processes. The proxy caused it.

**How it showed.** One of two restarted while the other was cut off, and a newcomer was reloaded with a list of itself. There were two clusters, and a room had two confirmed orders.

**Cause.** The census asked only listed judges whether their partner may hold a proxy. One off the list counted as half of the bench all the same.

**Fix.** Such a judge counts as silent until it knows that its partner holds none.

**Test.** `a_list_that_drops_both_of_two_judges_is_refused_while_the_silent_one_may_hold_a_proxy`, which gave two homes before.

**Cost.** That list waits for the holder, or for a restart of its judges.
