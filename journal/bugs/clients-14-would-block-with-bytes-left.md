# In C, a read said WOULD_BLOCK with bytes left (clients-14)

**Found by** a model that tested the C interface. A model that reviewed the design inferred the same for datagrams.

**How it showed.** After CLOSED, a game that read until a status other than OK stopped 2.2 to 4.5 MB short of a download's end: 10 of 10.

**Cause.** The C layer read with the `poll_` calls, which say `Pending` after 128 ready reads in a row so that an executor's other tasks
run. C has no executor, and took that for an empty stream.

**Fix.** It reads with `try_recv` and `try_recv_datagram`, and polls only when those find nothing, to leave its waker.

**Tests.** `a_read_does_not_say_would_block_while_bytes_wait`, in `moorline-ffi`. `every_datagram_is_read_before_closed` passed before the
fix too: a read of a datagram asked twice, which hid the yield. What was left for datagrams was a race with CLOSED, which no test shows.

**Cost.** A read that finds nothing takes its lock twice. Not measured.
