# K127: a voter whose disk had been full voted again only after a restart

**Found by** the project's runs on real machines with full disks.

**Cause.** The queue of writes ends at its first failure, openraft stops, and redb refuses every later call on that handle.

**Fix.** A write that finds the disk full no longer fails. The file's thread opens the file again every second, and repeats the write. To everything else that is a slow disk, so the vote is given up after 3 s, and returns with the write.
The lock is let go between tries, so the thread stops if the file's count shows another start. Starting Raft again on the reopened file was weighed, and needs a new kind of life for a gateway.

**Test.** `a_write_to_a_full_disk_is_made_once_there_is_room`, which fails without the repeat. No real disk was filled.

**Cost.** None. Any other failure still needs a restart.
