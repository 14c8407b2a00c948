# `set_dials` during a dial skipped the new list's first address (clients-17)

**Found by** a model that tested failover.

**How it showed.** With the old list's server dead, the client went to the second new address. With a wrong certificate there and a new
list of one, the failover ended without trying it. 3 of 3 each.

**Cause.** The new list began a new round, and the old dial's failure was charged to that.

**Fix.** A dial from a replaced list is charged to nothing. A sibling: a dial whose random wait had not passed still went to the old
list, up to 8 s later, although it had "yet to begin". It is now made again from the new list, for the same moment.

**Tests.** `a_new_list_is_not_charged_with_the_failure_of_a_dial_from_the_old` and `a_dial_that_still_waits_follows_a_new_list`, scripted.

**Cost.** None known.
