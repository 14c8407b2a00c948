# Judges that are replaced in a split that began amid an upgrade give two clusters (open)

**Found by** a model that tested the membership fixes.

**How it showed.** Of five on 0.2.0, 4 and 5 were upgraded and then cut off. The upgrade of 1 to 3 went on. Then 1 and 2 were replaced at other addresses on the small side.
The sides had three and four members, and 32 messages were lost in silence. If the split begins after the upgrade, there is one cluster.

**Cause.** 0.2.0 tells of no addresses, so its bench has `Location::ANY` until most of its judges agree on a list. The small side still has that bench. The replacements count as its
judges, so the new list is neither pending nor refused, and `Census::step` gives the first generation a second set of locations.

**Fix.** None yet, and docs/cluster.md only warns of it. Asking all judges to agree on the locations would not do, since the replacements' leases count for `Location::ANY` before that step.

**Proposed cure, untried.** While a bench has no locations, a gateway that is told of it keeps the addresses that its own list then had. It counts no judge at another address, and
tells no such judge of the bench, until the operator's word. The replacements then stay out. That note must stay local, since lists may name one machine by different addresses.
A restart would forget it, so a whole cure needs it in the state directory.

**Test.** `nor_do_judges_that_are_replaced_in_a_split_that_began_amid_the_upgrade` is expected to fail. Its control is `judges_that_are_replaced_in_a_split_after_an_upgrade_found_no_second_cluster`.
The simulator has no 0.2.0, so both play `Standing` alone, with judges that give every lease.
