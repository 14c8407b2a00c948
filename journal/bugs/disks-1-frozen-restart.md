# disks-1: a restart on a frozen disk replayed no hint

**Found by** a model that tested the operator's tools.

**How it showed.** 0 of 50 quiet phones were reset, although [K52](k52-locked-hints.md) was listed as fixed. `ddf82da` does the same.

**Cause.** Reading the old hints began with `mkdir`, which waits for the thaw even if the directory is there. The start gave up after 1 s.

**Fix.** The directory is made only if it is missing. Everything else before the replay only reads. The finder's script now resets 50 of 50.

**Test.** `a_restart_on_a_frozen_disk_replays_the_hints`, on a real ext4 image. Its first draft passed without the fix: the state directory
was the mount point, so `mkdir` asked the parent's filesystem. The fleet lab's `frozen_disk` is laid out in that way too.

**Cost.** One `stat`.
