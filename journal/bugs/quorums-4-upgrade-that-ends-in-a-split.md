# Judges that are replaced in a split that began amid an upgrade give two clusters

**Found by** a model that tested the membership fixes.

**How it showed.** Of five on 0.2.0, 4 and 5 were upgraded and then cut off. The upgrade of 1 to 3 went on. Then 1 and 2 were replaced at other addresses on the small side.
The sides had three and four members, and 32 messages were lost in silence. If the split begins after the upgrade, there is one cluster.

**Cause.** 0.2.0 tells of no addresses, so its bench has `Location::ANY` until most of its judges agree on a list. The small side still had that bench. The replacements counted as its
judges, so the new list was neither pending nor refused, and `Census::step` gave the first generation a second set of locations.

**Fix.** A gateway gives such a bench the addresses at which it has been asking its judges, once it hears no majority of them, or before a reload moves one. It goes out sooner than a replacement gives leases,
and each of its own leases brings that bench. The replacements are then other judges, as after any upgrade, and their list is refused.

| Option | Verdict |
|---|---|
| Do so at once | Built earlier. [One odd list then bound everybody](benches-2-upgrade-with-other-addresses.md) in a sound upgrade. |
| All judges must agree on the locations | The replacements' leases count for `Location::ANY` before that step. |
| Keep the addresses as a local note, and tell no judge at another address of the bench | Not built. Any other gateway would tell it, and a list with other names for the same machines would refuse every judge. |

**Test.** `nor_do_judges_that_are_replaced_in_a_split_that_began_amid_the_upgrade` was an expected failure. It now also plays no reload, and an early one.
The simulator has no 0.2.0, so it plays `Standing` alone, with judges that give every lease.
On real processes, two gateways went from 0.2.0 and back, each paused for 2 s after its upgrade. So did three, one of which listed all by IPv6. All were in after each step, in one run of each.

**Cost.** If a gateway goes out amid the upgrade with a stale list, its addresses bind everybody until the lists are alike. A judge at another address counts as down meanwhile, and if most are, the mended list needs the operator's word.
`a_stale_address_that_a_split_amid_the_upgrade_has_bound_keeps_nobody_out_and_goes_with_its_list` plays the usual case. Other names for the same machines do no harm, since [a judge claims each address at which a beat reaches it](quorums-1-only-judges-replacement.md).

**What is left.** 0.2.0 keeps its own rules, and tells replacements of judges with no addresses. So the manual still forbids a change of the list while any gateway runs it.
