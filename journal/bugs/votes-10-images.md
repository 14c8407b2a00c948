# votes-10: copies of a disk made its original erase its log

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** Machines booted from an image of the only voter. It was told that its disk was old, and the cluster had no leader until `recover`.

**Cause.** A gateway that had first heard of a copy took the original for that copy's predecessor, by their starts alone. The original obeyed anybody.

**Fix.** Only more promises or an admission condemn a process, and only the word of a gateway that is itself sound is obeyed. A dropped log is set aside. Most copies now know what they are before they speak. See [the design](../old-disks.md#copies-and-backups-again).

**Test.** `machines_that_boot_from_an_image_of_a_running_gateway_never_harm_it`, which failed before. One of its first 30 fresh seeds then showed three copies passing a dead copy's address to each other for ever, which is mended too. 100 more passed.

**Cost.** None.
