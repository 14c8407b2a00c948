# K16: voters that were restored together elected a leader that lacked the last changes

**Found by** a model that read the Raft group's code.

**How it showed.** Two of three voters returned from backups while all that knew better were away, and an admission was forgotten.

**Cause.** They could not tell that from a power cut.

**Fix.** A file that was put back is another file, so its gateway knows. It votes only once a leader answers it, or every member and seed that it knows, or after `recover`. See [the design](../old-disks.md#copies-and-backups-again).

**Test.** `restored_voters_elect_nobody_while_a_gateway_that_may_know_better_is_away`.

**Still open** for whole disks that are rolled back, and for a backup that is written into the old file. [No gateway can tell those](../limits-of-control.md), and `nor_do_they_while_all_that_know_better_are_away` is still expected to fail.

**Cost.** A restored cluster with a member or seed that is gone needs `recover`.
