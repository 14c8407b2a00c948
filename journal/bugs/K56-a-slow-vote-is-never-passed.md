# K56 and K57: slow disks and slow answers kept elections from ending

**Found by** the project's own runs on slow disks and starved machines.

**How it showed.** With syncs of 1 s, a sole voter that stopped often exited with its vote. Starved voters elected nobody.

**Cause.** Passing a vote takes about twenty writes, and the exit waited 20 s. Elections never backed off.

**Fix.** The wait goes on while Raft writes, for two minutes at most. See [the elections' design](../elections.md) for the rest.

**Test.** `a_sole_voter_passes_its_vote_on_however_many_syncs_that_takes` failed before, and takes 24 to 28 s with writes of 1.4 s. `each_election_that_commits_nothing_doubles_the_quiet_before_the_next` pins the back-off. No whole cluster has been seen to need that.

**Still open.** The leader's lease is fixed at 300 ms, so leaders may not last beyond the stated round trip of 100 ms, or when starved.

**Cost.** A stop on such a disk takes longer.
