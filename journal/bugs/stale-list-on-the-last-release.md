# A stale list on a 0.2.0 gateway puts the upgraded ones out (open)

**Found by** a model that read the membership fixes. Only a test of `Standing` has shown it.

**How it shows.** A gateway on 0.2.0 has missed the removal of half of its judges or more, and so is out. Once it tells an upgraded one of them, all the upgraded need those judges too, and go out.

**Cause.** 0.2.0 tells of no generation, so each of its benches is the first, and none retires another.

**Why it stays.** Its judges may be cut off, and a cluster that the others' longer list has yet to reach. Ignoring a gateway that is out would not do either: a process that starts may hear that one first, or only.
By reading, the way out is that of any list which drops silent judges: give it the present list, and send the judges SIGUSR2. The manual says to make all lists alike before the upgrade.

**Test.** `a_stale_list_on_the_last_release_puts_no_upgraded_gateway_out` is expected to fail.
