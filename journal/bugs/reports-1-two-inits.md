# reports-1: `init` on several gateways at once founded two clusters

**Found by** a model that followed the manual as a new user.

**How it showed.** Three parallel commands founded two clusters, in 5 runs of 5.

**Cause.** The founder dropped its mark before its cluster showed, and then answered nobody until its disk had synced.

**Fix.** It answers during that write, and says that it is founding. Rivals that see each other try again after a random pause, so one of them wins.

**Test.** `nor_do_they_while_the_first_one_writes_to_a_slow_disk`. Before the fix it failed at its first case, in which both gave way. The tester's script founded at most one cluster in each of 108 tries.

**Cost.** A refused `init` takes up to a second longer.
