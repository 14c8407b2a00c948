# New addresses for every gateway could no longer be applied by restarts alone

**Found by** the control of ops-13's script, which a model wrote for the operator's tools. It restarts three gateways in turn with a list of new addresses, and waits after each until all are in. They were not, in 2 of 2 runs. It passed on 0.2.0.

**Cause.** A process claimed only addresses at which it had had answers, and those come to the address on its own list. So one that started with the new list was no judge of the old bench, although its siblings still reached it at the old address.
After the second restart of three, that bench had no majority.

**Fix.** [A beat says where it was sent](quorums-1-only-judges-replacement.md), and the process that it reaches claims that address.

**Test.** `a_list_of_new_addresses_can_be_applied_by_restarts_alone`, which was an expected failure. Three real gateways also went from IPv4 to IPv6 in that way, in one run.

**What is left.** The machines must answer at both addresses until the list is in force, as they do with a wildcard `--listen`. One that has lost its old address is a replacement, and
[cannot be told from a twin](known-7-replaced-judge.md), so those go one at a time.
