# takeover-9: `drain` and `wait_idle` never returned after a hand-over

**Found.** By a model that tested take-overs. The old process still waited after 45 s, with all its memory and keys.

**Cause.** Both wait for every slot to be free, and workers that have left free none.

**Fix.** Leaving makes the directory count as idle, wakes its waiters, and publishes no connections.

**Rejected.** Freeing the slots would take CPU from the successor just when it catches up.

**Test.** `a_listener_that_has_handed_over_is_idle_and_its_drain_returns`.

**Cost.** None.
