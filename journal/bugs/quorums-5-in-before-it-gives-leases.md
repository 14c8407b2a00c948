# A restarted judge is in before it gives leases, so one more loss puts three out (open)

**Found by** a model that tested the membership fixes.

**How it showed.** One of three was restarted, and another was killed as soon as all were in. The rest went out in 9 of 10 rounds, and members got code 3. A deploy with a drain timeout of 0 does the same.

**Cause, by reading.** A new process enters on the others' leases, while its own judge answers `Early` for 1.3 s.

**Fix.** None in the program. A deploy's steps now wait until `cluster_leases` equals `cluster_judges`. With that wait, the tester's script put nobody out in 5 rounds.

**Tried, and taken out.** A judge stayed out until it gave leases. The test still failed, with one gateway out. By reading, the judge enters before it has its own lease, which then waits for the dead one to learn of it.
Waiting for that lease too was not built. It would only move the moment that is called *in*: a loss within 1.3 s of the start would put the rest out as before, and every restart would keep its members waiting a second longer.
The judge itself cannot give leases sooner, since [it has forgotten who holds its predecessor's](../a-cluster-of-two.md#what-is-safe-a-quick-restart).

**Test.** `three_can_lose_one_as_soon_as_a_restarted_judge_is_in` is expected to fail. Its control is `three_can_lose_one_once_a_restarted_judge_has_every_lease`.
