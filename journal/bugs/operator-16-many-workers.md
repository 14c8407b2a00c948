# operator-16: 192 workers do not start under 1,024 descriptors

**Found by** a model that tested the operator's tools.

**How it showed.** "Too many open files" at the start, on a host whose default is that many workers. c359ef6 started.

**Cause.** Handing over keeps a copy of each socket, which makes six descriptors a worker. The usual soft limit allows 1,024.

**Fix.** The program raises its soft limit to the hard one, as systemd asks of programs that do not call `select`. Sharing the
sockets in place of copying them would fit 192 workers, but not the 256 that are allowed. The library leaves its host's limits
alone.

**Test.** `more_workers_start_than_the_soft_limit_has_descriptors_for`, which failed with that error.

**Cost.** None.
