# In C, a finished stream could fail with no error at the sender (clients-18)

**Found by** a model that tested the C interface.

**How it showed.** With `host_thread`, 400 KB were posted and finished. Every call said OK, the stream overflowed, and only the server
learnt of it: 5 of 5.

**Cause.** C had nothing like `delivered()`. A failure reached the sender only through its next call, and after `finish` there is none.

**Fix.** The connection watches the outcome of each sending half, and gives a SEND_FAILED event for a stop or an overflow. It does so
for a freed stream too, since the manual has games free a stream when they are done with it. `finish`, made again, gives the failure.

**Rejected.** WRITABLE with a status: a game that has finished has no reason to heed it. An event for each stream when the connection
ends: CLOSED says that once. An event for success: nothing was promised that needs it.

**Tests.** `a_finished_stream_that_overflows_says_so_even_if_it_was_freed` and
`a_peers_stop_is_an_event_and_a_delivery_or_an_own_reset_is_none`, in `moorline-ffi`.

**Cost.** A few allocations for each stream that is opened in C. Not measured.
