# disks-3: a frozen qlog directory or key log kept a gateway from starting

**Found by** us, looking for siblings of [disks-1](disks-1-frozen-restart.md).

**How it showed.** The start waited in silence for the thaw.

**Cause.** The caller's thread made the directory, or opened the key log for writing, so that a bad path is an error.

**Fix.** The appender's own thread does that first. The start waits 1 s for its answer, and then warns and goes on. Records queue meanwhile, as
for any slow disk.

**Test.** `a_gateway_starts_although_its_qlog_directory_is_frozen` and `a_gateway_starts_although_its_key_log_is_frozen`.

**Cost.** 1 s for each at a start on a frozen disk. A bad path on a disk that takes longer to say so draws warnings, and no error.
