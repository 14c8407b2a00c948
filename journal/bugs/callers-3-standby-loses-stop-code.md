# callers-3: a stream that ended in standby lost its stop's code

**Found by** a model that tested the clients.

**How it showed.** A server opened, stopped and ended a stream while the connection was a failover's standby. The client's send then gave `NotOpen` in place of `Stopped`.

**Cause.** The stream was freed before the application heard of it.

**Fix.** A standby defers each stream's credit, which keeps the stream, and undoes that when it is taken up.

**Rejected.** Mending the handle from the replayed outcome. Another thread may have accepted the stream by then.

**Test.** `a_stream_that_was_stopped_and_ended_in_standby_…`, in `moorline-core/tests/faults/failover.rs`, fails without it. The finder's script gives all three codes.

**Cost.** Such streams count against the server's limit until the standby ends.
