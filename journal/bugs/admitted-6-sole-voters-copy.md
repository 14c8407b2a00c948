# admitted-6 (K15): a copy of a sole voter's disk led a second cluster

**Found by** a model that played known issues on the real programs.

**How it showed.** The copy started on another machine, behind a cut. Both confirmed messages in one room that the other side never heard.

**Cause.** The disk did not know where it belonged.

**Fix.** It notes its file, machine and address. A copy at another address gives up its vote and number before it speaks. A clone with the same machine ID leads only once another member answers, or after `recover`. See [the design](../old-disks.md#copies-and-backups-again).

**Test.** `a_sole_voters_copy_that_starts_behind_a_cut_does_not_take_its_number`, which was expected to fail, and `a_copied_directory_is_set_aside_and_refused_its_number`.

**Cost.** A gateway that is moved needs its number as `--id`. A cluster of one that has a new address after a reboot needs `recover`.
