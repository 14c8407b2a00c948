# On a network with a smaller MTU a client changed port for ever (clients-10)

**Found by** a model that tested the C interface.

**How it showed.** 991 datagrams were taken and none arrived, with 31 changes of path in 17 s.

**Cause.** The system's refusal of a size counted as a broken socket. Each new socket gave up the flight, so no loss ever lowered the datagram size.

**Fix.** An error for a datagram over 1,200 bytes says nothing against the socket, unless it names the network or the route. A new socket also
[starts again at 1,200 bytes](sources-2-new-socket-new-path.md).

**Rejected.** Ignoring every error for a large datagram: those would reset the count of failures, and hide a dead network from a game that sends in every frame.

**Test.** `a_link_that_refuses_large_datagrams_is_not_taken_for_a_broken_socket`, in `moorline-core/tests/faults/unanswered.rs`, failed before.

**Cost.** Not measured.
