# ops-3: each deploy of a cluster of two lost every room

**Found by** a model that tested the operator's tools.

**How it showed.** 102 resets with code 3 among 60 phones. Of 20 phones with no signal for 4 s, 9 timed out.

**Cause.** A judge that had left in good order counted as down. So the evacuation handed everything to a gateway that its own exit put out.

**Tried.** [The leaver gave the other judge its proxy](../a-cluster-of-two.md). The script then gave no reset and no lost phone. But there could be two clusters, so it was taken out.

**Fix.** One of two judges [stays in on the answers of the other's new process](../a-cluster-of-two.md#what-is-safe-a-quick-restart), if that starts within 700 ms. A crash is survived in the same way.

**Still open, with [no fix](../a-cluster-of-two.md#why-no-slower-restart-can-be-survived):** a slower restart.

**Test.** `a_deploy_of_two_by_quick_restarts_ends_no_term_and_loses_no_member` and `one_of_two_stays_in_through_the_others_crash_…` failed before. `a_deploy_of_two_ends_no_term_and_loses_no_member` is expected to fail.

**Cost.** None, and no format changes. A 0.2.0 gateway takes no part.
