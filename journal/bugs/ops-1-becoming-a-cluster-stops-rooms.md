# Turning a fleet into a cluster stopped rooms on each converted gateway

**Found by** a model that tested the operator's procedures. That lasted until all but one were converted.

**Cause.** The documented steps made one slow first start.

**Fix.** [New steps](../../docs/cluster.md) found the cluster with one gateway, and the others join that. [Any growth
is now safe](../one-cluster.md).

**Test.** `a_sibling_without_the_flag_is_no_member_and_counts_no_forged_envelopes` takes these steps. The script was adapted to them: gateway 1 starts
with a list of itself, and reloads the whole list once it is in.
Rooms then work on all five after each step.

**Cost.** One gateway is the only judge meanwhile, and forwards nothing for its first 2 s.
