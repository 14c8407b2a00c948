# K127: a voter whose disk was full votes again only after a restart (open)

**Found by** the project's runs on real machines with full disks.

**Cause.** The queue of writes ends at its first failure, openraft stops, and redb refuses every later call on that handle.

**Not built.** The cure is to open the file again every few seconds, and begin a new life on what it holds, with no new start counted. Nothing was acknowledged beyond that, so the vote is sound.
The file's lock must be held throughout, since the cluster takes it for proof that a process has ended.

**Test.** `a_voter_whose_disk_works_again_votes_without_a_restart` is expected to fail.
