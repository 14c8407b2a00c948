# handsets-4: a poller of a higher priority got crumbs in a crowd

**Found by** a model that tested the clients. [The fix of known-51](known-51-pollers-starve.md) had caused it.

**How it showed.** With frames of 100 ms, beside 120 uploads that polled, those of a higher priority got 6 bytes a frame.

**Cause.** [The first eight in the loop take all](handsets-3-pollers-share-by-order.md). The rest are owed a crumb, are called for that in place of their turns, and so never get more.

**Fix.** A late stream of the highest priority may take a quantum, whatever it was called for. [A wider cure](handsets-3-pollers-share-by-order.md) was taken back.

**Test.** `a_higher_priority_gets_more_than_crumbs_in_a_crowd` had 907 bytes before.

**Cost.** None seen.

**What is left.** A higher priority that is polled last still gets crumbs. `higher_priorities_go_first_in_a_crowd_and_leave_it_a_share` is expected to fail.
