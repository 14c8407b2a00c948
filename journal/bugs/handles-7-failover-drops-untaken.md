# A failover threw away a connection that nobody had taken (handles-7, clients-11)

**Found by** a model that tested the async handles, and by one that tested the C interface.

**How it showed.** A client dialled, and was busy for 2 s. The first server's message was confirmed, and the server drained. The client
was only ever given the second connection: 5 of 5, in Rust and in C.

**Cause.** The handles kept one slot, and each new connection overwrote it.

**Fix.** They queue. An ended connection is dropped for its successor only if no stream or datagram has arrived on it. The queue needs
a bound, and dropping the oldest would be the same bug. So with 64 waiting, the next is aborted before it has confirmed anything, and the
failover ends with an error.

**Rejected.** Pausing the dials until the application takes one. It needs a new call between a service and the core, for an
application that has ignored 64 connections.

**Tests.** `connections_that_end_before_they_are_taken_are_given_out_if_they_hold_data` and
`a_failover_whose_connections_nobody_takes_ends_and_loses_nothing`, in the handles' suite.

**Cost.** An application can now be given a connection that has already ended, while a newer one waits.
