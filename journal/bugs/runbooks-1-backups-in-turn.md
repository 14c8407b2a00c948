# runbooks-1 and runbooks-5: restored clusters lost their leader, and the tools misled

**Found by** a model that followed the operator's runbooks.

**How it showed.** Backups of different times restored to a cluster with no leader, whose `status` called all three voters. And a spare that had outlived the backups felled a restored cluster when it returned.

**Cause.** A gateway that knows a disk's later promises condemns it. That is right: those voters have forgotten commits, and may not elect.

**Fix.** Such a cluster needs `recover`, and the manual now has a procedure for backups. `status` shows the condemned as up and without a vote. Restored voters do not elect while a member is away ([K16](K16-voters-restored-together.md)), so the operator recovers first, and the spare's counts are then void.

Letting the newest backup lead by itself was rejected. Its rows can list a copy that lacks confirmed messages.

**Test.** `backups_of_different_times_show_as_gateways_that_cannot_vote_and_are_recovered` and `promises_from_before_a_recovery_condemn_none_of_its_voters`.

The first tester's script wants a leader with no command, and still fails. The second passes in a copy that runs `recover`.

**Still so** after a rollback of whole disks: the spare's return takes the leader away until `recover`.

**Cost.** One command.
