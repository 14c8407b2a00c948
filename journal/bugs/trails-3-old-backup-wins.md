# trails-3: a restored backup made the sound majority exit

**Found by** a model that followed other testers' leads on the real programs.

**How it showed.** A backup from when a gateway voted alone was restarted a few times behind a firewall. Once that was mended, the other two exited as removed.

**Cause.** Each start of a sole voter is an election, so its count of promises passed the one that the others knew. They then took its plans for their higher versions.

**Fix.** A disk notes each start. A process that begins beyond promises which nobody heard must name the run that had the disk before, and a backup names another. A process that has led alone on an old disk exits. See [the design](../old-disks.md#copies-and-backups-again).

**Test.** `a_backup_that_has_led_alone_behind_a_cut_gives_way_to_the_cluster_that_went_on`, which failed before, and `a_sole_voters_backup_leads_nobody_while_a_seed_is_out_of_reach`.

**Cost.** A round trip at the first contact after some crashes, and up to 20 kB on the disk. A backup that has started 1,024 times, or runs 0.3.0, is not caught this way.
