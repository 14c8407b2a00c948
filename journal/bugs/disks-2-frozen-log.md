# disks-2: with its log on a frozen disk, a killed gateway kept its port

**Found by** a model that tested the operator's tools.

**How it showed.** No gateway could start until the thaw, and all 50 phones timed out. `ddf82da` has the fault too, but needs some line to be
logged in the freeze. The new warning that the disk does not answer was such a line.

**Cause.** The log's thread shared the process's descriptors, and [a thread that waits for a frozen disk](../disks.md) outlives SIGKILL.

**Fix.** It is started from a thread that has only the standard three, and inherits that table. The finder's script passes, with and without SIGHUP.

**Test.** `a_gateway_that_is_killed_with_its_log_frozen_frees_its_address`.

**A wrong guess.** At exit, tracing-appender prints to standard output from the main thread if its queue is full. A test of that after a
take-over passed without any fix, since the old process has closed its sockets by then. Nothing was changed there.

**Not covered, by reading.** A reload reads its files on the main thread. A frozen filesystem lets reads pass, but a device that hangs does not.
A panic's message is written by the thread that panics.

**Cost.** A short-lived thread at the start.
