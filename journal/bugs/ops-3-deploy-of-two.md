# ops-3: each deploy of a cluster of two lost every room

**Found by** a model that tested the operator's tools.

**How it showed.** 102 resets with code 3 among 60 phones. Of 20 phones with no signal for 4 s, 9 timed out.

**Cause.** A judge that had left in good order counted as down. So the evacuation handed everything to a gateway that its own exit put out.

**Fix.** [The leaver gives the other judge its proxy](../a-cluster-of-two.md). That page has the cost.

**Tests.** `a_deploy_of_two_ends_no_term_and_loses_no_member` fails if no proxy is taken. Others of `membership/pairs.rs` look for two clusters, and find them without the census's refusal.

**Its script** gave no reset and no lost phone, and nor did its control.
