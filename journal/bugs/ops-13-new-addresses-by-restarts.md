# New addresses for every gateway can no longer be applied by restarts alone

**Found by** the control of ops-13's script, which a model wrote for the operator's tools. It restarts three gateways in turn with a list of new addresses, and waits after each until all are in. They were not, in 2 of 2 runs. It passed on 0.2.0.

**Cause**, not traced. A judge that starts at another address is now another judge, so that its replacement cannot make a second cluster.

**Open.** That bug was worse. Reloads work, and the changelog has the step.

**Test.** `a_list_of_new_addresses_can_be_applied_by_restarts_alone` is expected to fail.
