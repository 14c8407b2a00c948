# rollouts-6: with one slow disk of three, the leader's death stopped every room

**Found by** a model that tested deploys.

**How it showed.** One disk took 350 ms for a sync, and the leader was killed. Nobody led in 200 s.

**Cause.** A candidate kept quiet for four times its own sync. The fast survivor began a new election before the slow one had saved its vote for the last.

**Fix.** A voter refuses pre-votes while it writes, and for four times as long afterwards. Elections that commit nothing back off. See [the elections' design](../elections.md).

**Test.** `a_fast_voter_waits_for_the_vote_of_a_slow_one` and `any_mix_of_disks_and_delays_elects_a_leader`, which both failed before. The tester's script confirmed a line 13.8 s after the kill, on an overloaded machine and with two syncs for each write.

**Cost.** A leader that dies just after a write is replaced only once the slowest needed voter's quiet is over.
